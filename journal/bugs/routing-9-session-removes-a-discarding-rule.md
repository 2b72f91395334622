# routing-9: one session removed a discarding rule instead of narrowing it

**Found by:** a model tester (routing).

**Symptom:** A rule with `--rate 0` ended when a client joined from its source port, and the flood saturated the uplink.

**Cause:** Only parts that matched samples were kept, and a discarded flood has none.

**Fix:** A rule that discards, or a manual one without samples, keeps the complement of its exemptions: all other ports, and the largest other source prefixes.

**Test:** `PlannerTest.DiscardingRuleIsNarrowedWithoutSamples`.

**Cost:** The source prefixes take up to half of `max_flowspec_rules`.

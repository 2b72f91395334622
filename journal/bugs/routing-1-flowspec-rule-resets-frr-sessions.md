# routing-1: behind FRR, a FlowSpec rule reset every tracker's session

**Found by:** a model tester (routing).

**Symptom:** A rule with three port ranges, or for ICMP, made bgpd reset each tracker's session in a loop. The provider got nothing, and every diversion ended.

**Cause:** FRR 8.4 accepts five operators per component. Rules had up to 16 ranges of two operators each.

**Fix:** Five operators per list of ports are an invariant of `FlowMatch`, and a range that ends at 0 or at the field's maximum is one operator, so the ICMP
rule has four. Automatic rules are grouped to fit, the widest ranges first; a longer command is refused. Splitting only at the speaker was rejected: the parts would
count towards no limit, and each would pass the whole rate.

**Test:** `test_frr_passes_the_largest_rules_and_diverts_a_prefix_that_it_originates`, `PlannerTest.NoRuleHasMoreOperatorsThanRoutersAccept`.

**Cost:** A flood at all closed ports of an address with many services takes more of `max_flowspec_rules`, behind BIRD too. Narrow gaps between services get a rule only if they carry 1% of the load.

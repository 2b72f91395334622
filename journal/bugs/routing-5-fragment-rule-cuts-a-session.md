# routing-5: a rule that discards fragments cut an established session for its whole duration

**Found by:** a model tester (routing).

**Symptom:** At a diverted address, a session that began to send fragmented datagrams under the rule lost all of them.

**Cause:** Only the trackers recorded which sessions send fragments. The filter held the first fragment, whose others the provider had dropped, so the mirror never had it.

**Fix:** Filters record the sessions of first fragments too, and the voters ask every node. The rule is then narrowed as in routing-9.

**Test:** `check_fragment_rule` in `test_commands_are_durable_and_a_cut_tracker_keeps_no_rule`.

**Cost:** A filter's worker has a ring of 16,384 sessions, and passes once more over the headers of a batch with fragments. While such a rule lasts, the collector asks each filter four times per second.

# adapters-5: the withdrawal of a narrowed FlowSpec rule ends nothing (open)

**Found by:** a model tester, on commit 503db637.

**Symptom:** A manual rule discarded UDP ports 20000-30000 for 7 days, and a new service narrowed it. `upstream withdraw` with the id that `announce` had
returned exited with 0 and printed "withdrawn by command". The provider kept discarding ports 20000-27014 and 27016-30000.

**Cause:** `narrow_flow_rules` gives the parts new ids without a link to their origin, and `withdraw_manually` accepts the ended record (read, not confirmed).

**Fix:** None yet. Each part could record the id of its origin.

**Test:** None in the suite. It showed in 3 of 3 runs behind BIRD. With a service outside the ports of the rule, the withdrawal works.

# runbook-4: a restored rule set has no time or author

**Found by:** a model tester (procedures).

**Symptom:** A site was restored while its `SEAWALL_MEMORY_FILE`s remained, and those named rule version 7. The backup's version 6 was activated as
version 8. `rules history` showed no time or author for it, and `sessions history` dated a limit from 1970 (2 of 2 runs). The loss of every stored
rule set also gives a version without a time. The restored rules and sessions were correct.

**Cause:** `encode_edited_rules` takes the time and author from the change log's last record. A renumbered initial set has only the log's first
record, which has neither. Release 0.1.0 has no change log.

**Fix:** A version that no edit made gets the time of its renumbering, and the author `seawall`. The time of its base would precede the
versions that it replaces, and the session history takes each set's time as the end of the previous one.

**Cost:** None.

**Test:** `test_rules_that_replace_a_lost_set_have_a_time`.

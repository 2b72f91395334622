# A restart during a change of timeout class left sessions in their old class (open for shorter classes)

**Found by:** a model tester (core).

**Symptom:** With 1.5 million sessions, the site was stopped with SIGINT as soon as a push of a longer class had returned.
After the restart 1.46 million still had the short class, for good.

**Cause:** `TimeoutClassUpdater` kept the earlier rule sets only in memory, and a new process had none to compare with.

**Fix:** A starting voter takes the four preceding sets from its rule history, and scans if one of them differs in a class.
That costs up to four compilations and one scan on a background thread, and changes no format. The history does not say
whether a scan had ended, so these sets never shorten a session's timeout: an import may have chosen the longer class since.
[ledger-4](ledger-4-restart-changes-imports.md) limited this to a voter whose own scan was interrupted.

**Still open:** An interrupted move to a shorter class is not completed, so those sessions expire late, by their old class.
A voter's own record does not suffice: the others may have ended the scan, and shortening a later import would expire it early.
It needs the other voters' records, which has not been tried.

**Test:** `test_restart_completes_a_move_to_a_longer_class`; `test_restart_completes_a_move_to_a_shorter_class` is expected to fail.

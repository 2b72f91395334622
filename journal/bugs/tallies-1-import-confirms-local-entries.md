# tallies-1: an import confirms sessions that only its node holds

**Found by:** a model tester (tallies), in a record check of bb239c3.

**Symptom:** A voter's link dropped large packets, as in an MTU black hole. It was the primary for 0.2 s, and `seawall sessions import` then reported 200 established
sessions. Ready filters dropped 510 of their packets, up to 0.6 s after that reply.

In a directed case, the primary answers an import behind such a link, and is killed after its reply. All 200 confirmed sessions were lost in 5 of 8 trials, and none
in 8 trials without the fault. A complete cut of 0.6 s lost none in 8 trials. bee88f8 loses them in 4 of 4 trials, and release 0.1.0 in 2 of 4.

**Cause:** `establish_entries` counts every result of `SessionTable::find`, which includes entries outside the replicated table. A deposed primary turns its uncommitted
batches into such entries, in `Store::resubmit_truncated_entries`.

**Fix:** The import counts only entries with `is_live`. In the directed case it now answers 503, for an unknown outcome, in 8 of 8 trials.

**Test:** `test_an_import_confirms_no_session_that_only_its_node_holds` in `tests/interop/test_import_faults.py`. It failed 12 of 12 runs without the fix.

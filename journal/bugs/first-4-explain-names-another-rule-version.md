# first-4: `explain` named the wrong rule version

**Found by:** a model tester (first).

**Symptom:** A restarted filter ran the pending version 2. `seawall explain` printed a block that only this version has, and "rule version 1".

**Cause:** The verdict came from a filter, and the version from a tracker.

**Fix:** The command prints the version in the filter's reply. For a capture, that is the version of its last part, or with `--json` of its first.

**Test:** `test_tracker_does_not_deny_a_block_that_a_filter_runs`.

# replicas-3: an outdated memory file was preferred to a newer image

**Found by:** a model tester (replicas).

**Symptom:** A site ran with `SEAWALL_MEMORY_FILE`, once without it, and within an hour with it again. It started warm from the old tables, and lost all 1,000 sessions of the
run in between. Release 0.1.0 does the same.

**Cause:** Nothing tied a checkpoint to the node's last run.

**Fix:** A voter writes the time of each cold start to the file `cold-start`, and ignores a checkpoint from before it. Without the file, as on a new disk, the memory is used as before.

**Cost:** One small write per cold start. A run of release 0.1.0 without the memory file, or one with a full disk, leaves no record.

**Test:** `test_a_memory_file_that_a_run_did_not_use_hides_no_image` in `tests/system/test_warm_restart.py`.

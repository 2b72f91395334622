# skips-4: a voter whose `disk-image` thread hangs does not exit

**Found by:** a model tester (skips). Release 0.1.0 has it too.

**Symptom:** A voter that cannot finish its image within 10 s should exit with 1. With a hung `disk-image` thread it closes its ports and keeps running, so a rollback
stops after `--timeout`. Under `up`, `--resume` then kills the voter and succeeds. No packet or session was lost.

**Cause:** The destructor of `DiskImageWriter` joins the thread without a timeout.

**Fix:** If the sync that the stop requested is still pending 2 s after its timeout, the destructor ends the process with exit code 1.
A [timeout for the whole stop](options-4-other-disk-threads-block-a-stop.md) has since replaced that.

**Test:** `test_a_voter_whose_disk_thread_hangs_exits`.

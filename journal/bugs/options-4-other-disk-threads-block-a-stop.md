# options-4: a voter whose `history` or `disk-files` thread hangs does not exit

**Found by:** a model tester (options). Release 0.1.0 has it too.

**Symptom:** With either thread stopped by ptrace, a stopping voter stays unreachable and a rollback ends after `--timeout`. Under `up`, `--resume` then kills the voter and succeeds.
The same happens if `disk-image` hangs as well, as it would on a stalled disk. No packet was lost.

**Cause:** The [exit timeout](skips-4-hung-disk-thread-blocks-a-stop.md) is in the destructor of `DiskImageWriter`, and a stop waits for the other threads without one.

**Fix:** `ExitTimer` replaces that timeout, and covers every thread: a process that still runs 12 s after its drain exits with 1.

**Cost:** One idle thread. A stop that is only that slow ends in the same way, and can count as a crash.

**Test:** `test_a_voter_whose_history_thread_hangs_exits`, for both threads.

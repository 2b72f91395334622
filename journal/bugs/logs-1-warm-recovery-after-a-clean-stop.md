# logs-1: a warm recovery waits if a voter stopped cleanly

**Found by:** a model tester (replication), in the fix of [faults-6](faults-6-recovery-waits-for-a-stopped-filter.md).

**Symptom:** one of two filters is stopped. A backup gets SIGTERM and the primary is killed, or both get SIGINT. Both restart warm. No session is
established until the filter returns, in 3 of 3 runs each. With SIGKILL for both, or with most filters running, the site recovers. So does
release 0.1.0.

**Cause:** `record::Leave` clears the member's `incarnation` and sets no `lost_incarnation`, so `have_voters_retained_commits` has no process to
compare the retained memory with.

**Fix:** each node remembers which process a `Leave` ended, until that node's next `Join`. The replicated state is unchanged, because release
0.1.0 must read it. An intact voter that has loaded a snapshot since the `Leave` does not know the process, and waits as before.

**Test:** `WarmRecovery.VoterThatStoppedCleanlyRecoversWithoutADeadFilter`.

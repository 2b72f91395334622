# A forced rollback to a build that cannot read the rules forwarded nothing

**Found by:** a model tester (operator-5).

**Symptom:** The command and the manual promised that existing sessions pass. With 6a3d1eb and with f719d86, the filters stayed `down`, and 0 of 200 sessions passed.

**Cause:** The promise described commit 1fad856. Since then a filter takes no traffic without rules.

**Fix:** If a forced rollback leaves no filter in service, it turns on the bypass of those whose build cannot read their rules, and exits with 1 and the way back. A released program forwards
without rules in no other way. Rewriting the stored set was rejected, because the replicated state names it by its hash.

**Test:** None in CI, because it needs a released program. The case `operator-5-forced-rollback-outage` shows it.

**Cost:** Floods pass too, until the operator restores the rules and turns the bypass off. The refusal that offers `--force` says so.

# `cluster recover` advises a restore beside a deferred image

**Found by** a model tester, in the [record check of 503db637](../record-check-503db637.md). Commit f758a77d introduced it.

**How it showed.** After a power loss, two voters start with empty disks. As `docs/backup.md` says, the operator starts the third with its data, an image of 71 MiB, and runs
`seawall cluster recover` once that node answers. The command exits with 1: "no voter has a table to recover; start the voters with their data directories; if those are lost, run `seawall restore`".
The image is intact, and repeating the command recovers all 3.4 million sessions. Following the advice would discard them.

It happened in 5 of 5 attempts, within about 0.3 s of the voter's start, so it mainly concerns scripts. Controls: 0 of 3 with an image of 21 MiB, and 0 of 3 with f719d86.

**Cause,** from reading. A voter used to be silent until it had read its image. With a deferred image it answers polls for 250 ms, and its `Summary` is that of a voter without a table.
`Replica::force_recovery` refuses when all voters are reachable and `assess_reachable_data` gives `kAbsent`. `UnreadyDiagnosis` derives its advice from the same function.
Elections are safe, because `must_protect_image` withholds that voter's answer.

**Fix.** None yet. The summary should declare the deferred image, and such a voter should count as one that has not answered.

**Test.** None yet.

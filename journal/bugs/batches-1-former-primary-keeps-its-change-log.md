# batches-1: a former primary kept the change log of its uncommitted batch

**Found by:** a model tester (batches), in the fix of [closing-3](closing-3-change-log-of-a-discarded-batch.md). It is no regression of that fix. Release 0.1.0 has no change log.

**Symptom:** The primary is isolated for 0.5 s and gets a change. Another client sends the same change to its successor, and gets 200. The former primary's history
names the first client. Once that node leads again, a repetition of the confirmed `request_id` applies again and overwrites a later change.
This showed in 9 of 10 trials, and in none of 5 without the first request.

**Cause:** `RuleLibrary::find_content` took any held set of equal version and content for the requested one, with its change log, whatever its view.
The same mistake had two more triggers. A primary with an empty disk took its `rules.toml` for the active set, although another node's disk had that set
with its log. A batch also got the empty log of an equal, unaccepted push from a node of release 0.1.0; that one is known only from the code.

**Fix:** A view logs each version once, so the whole id, with its view, names one change log. A node now uses and serves only that set, or a push or
`rules.toml` that has no view yet. The primary offers `rules.toml` only if no reachable disk has the active set, and a batch replaces an unaccepted push.
The hash cannot cover the log instead, because release 0.1.0 checks it against the content.

With an nftables rule that isolated the primary's process, the request applied twice in 5 of 5 trials before the fix, and in none of 10 after it.

**Cost:** A former primary fetches the set once more. If every disk has lost the active set, a copy from another view replaces it only after 3 s.

**Tests:** `RuleBatchTest.FormerPrimaryDoesNotApplyAConfirmedRequestAgain` and `EqualInitialFileReplacesNoChangeLogOnADisk` fail without the fix.
`CopyOfAnotherViewReplacesAnActiveSetThatEveryDiskHasLost` covers the last case. They replace `BatchesWithDifferentChangeLogsHaveDifferentIds`, which compared
the ids before they had a view, and so demanded that incompatible hash.

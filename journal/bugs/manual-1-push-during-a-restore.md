# manual-1: A push during a restore erased every listed server

**Found by:** a model tester (manual).

**Symptom:** A push was repeated while the nodes started from a backup with 45,000 servers. It succeeded, and no server or
timed block remained. This happened in 10 of 10 runs, and never with 2,000 servers.

**Cause:** The fix of [procedures-1](procedures-1-push-during-restart.md) was incomplete. A node that runs no set
sends a push without a merge. It took an accepted set for lost if no node reported a copy, and named that version in the
compare-and-swap. But a node reports a set only after it has compiled it.

**Fix:** The primary decides, in the step that accepts the push. Such a push always expects version 0. That matches if the
log has no set, or if none of the following holds, and the primary has found no holder for 3 s.

| Where a set is while the node runs none | What refuses the push |
|---|---|
| In the primary's `rules.toml`, not accepted yet | The primary accepts the file before it evaluates a request |
| Accepted, and still compiling or failing to compile | The primary holds the content |
| Lost on disk, and offered again from an equal `rules.toml` | The same |
| Lost, and an older `rules.toml` is about to replace it | The primary's initial set |
| On a disk, compiled or running at another node | That node's last summary, even if it is unreachable now |
| On a disk, above the log's version | The primary stores it first |
| At a node that a recovery awaits | The rules are frozen |
| Compiling at a node that fetched it from a failed primary | The new primary's own `rules.toml`, or else only the 3 s. Such a set was never active. |

A `rules.toml` on another voter does not count while the primary has none, because the cluster never accepts it.

No push replaces a set that the primary holds, so a file that parses but does not compile would have blocked the site. A
voter now compiles the file's rules when it reads it, and ignores it after an error.

**Cost:** After the loss of every copy, the push waits for up to 3 s, and a primary of release 0.1.0 refuses it unless it
comes from a node of that release. A voter with an empty disk compiles the rules of `rules.toml` once more.

**Tests:** `test_a_push_during_a_restore_keeps_the_inventory` (0 of 45,000 servers without the fix),
`test_a_push_replaces_an_initial_file_that_does_not_compile` and `FirstPush.*`.

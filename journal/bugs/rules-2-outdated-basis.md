# rules-2: an import reverted concurrent edits

**Found by:** a model tester. The other two forms were found by reading every client.

**Symptom:** An import without a profile column reverted 36 of 68 confirmed edits of profiles. A slow `sync pterodactyl` could likewise
undo an edit or a later run, and a stale `rules_version` restored customer rules after the last one was removed.

**Cause:** The commands completed their change from a set that they had read earlier. A server without a tenant loses its `rules_version`
with its last rule.

**Fix:** An import names the services whose profile or timeout it omits, and the primary completes them. A compare-and-swap would starve an
import beside a stream of edits. The sync's plan depends on much more of the set, so it reads the set once, before the panel, and sends a
hash of the servers that it changes. A `rules_version` of a server without a record is refused if any server changed after it.

**Test:** `KeepsTheProfileAndTimeoutThatAnEditSetAfterTheFileWasRead`, `tests/unit/rules/outdated_basis_test.cpp` and
`test_a_slow_run_does_not_undo_a_later_one`.

**Cost:** The import of a file with bare ports is refused by a node or a primary of an earlier release.

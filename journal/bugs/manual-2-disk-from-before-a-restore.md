# manual-2: A machine that was off during a restore undoes later changes (open)

**Found by:** a model tester (manual).

**Symptom:** One node was off during a restore, which ended with `seawall cluster recover`. It returned with its old disk.
The site activated that disk's version 9, and lost a server that was added after the restore, in version 5.

**Cause:** `RuleCoordinator::supersedes_highest_rules` orders sets by their views. A restored cluster keeps its id, but its
views start again, so the old set seems to be the later one. It also yields to a tracker that has activated a higher set.

**Not fixed.** Three rules were considered:

- *A set of the primary's own view supersedes any other.* It holds only until the next view change, and not against a
  tracker's disk.
- *A forced recovery from empty disks takes its epoch from the wall clock.* It survives view changes, but not a tracker's
  disk either, and it changes which session table wins.
- *An edit after the recovery also supersedes an activated set.* The same disks arise when the operator recovers from an
  outdated `rules.toml` and makes one edit before the only current tracker returns. That edit would then erase the whole
  inventory, whereas today the edit is lost. See [edits-4](edits-4-restored-file-supersedes.md).

Both histories have confirmed changes, and only the operator knows which is meant. A fix needs a restore that marks itself,
such as by a new cluster id. Until then, the manual says to remove that node's `data` before it starts.

**Attempt:** Commit 148b8d2 built the last two rules together. It fixed this bug, but a site that starts empty then outranked the
real disks: it [erased an inventory](epochs-1-expired-block-erases-the-inventory.md) and
[discarded every image](epochs-2-empty-table-outranks-the-images.md). Those losses are worse, so both rules were undone.

Its third part, by which a node served no entry of its history under a reused number, was undone too. See
[epochs-3](epochs-3-reused-initial-version.md).

**Test:** `RestoreTest.DiskFromBeforeARestoreUndoesNoEdit`, its variant with a power cycle, and
`test_a_disk_from_before_a_restore_undoes_no_change`. They are expected to fail.

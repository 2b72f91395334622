# manual-2: A machine that was off during a restore undoes later changes (partly fixed)

**Found by:** a model tester (manual).

**Symptom:** One node was off during a restore, which ended with `seawall cluster recover`. It returned with its old disk.
The site activated that disk's version 9, and lost a server that was added after the restore, in version 5.

**Cause:** `RuleCoordinator::supersedes_highest_rules` orders sets by their views. A restored cluster keeps its id, but its
views start again, so the old set seems to be the later one. It also yields to a tracker that has activated a higher set.

**First options.** Three rules were considered:

- *A set of the primary's own view supersedes any other.* It holds only until the next view change, and not against a
  tracker's disk.
- *A forced recovery from empty disks takes its epoch from the wall clock.* It survives view changes, but not a tracker's
  disk either, and it changes which session table wins.
- *An edit after the recovery also supersedes an activated set.* The same disks arise when the operator recovers from an
  outdated `rules.toml` and makes one edit before the only current tracker returns. That edit would then erase the whole
  inventory, whereas today the edit is lost. See [edits-4](edits-4-restored-file-supersedes.md).

Both histories have confirmed changes, and only the operator knows which is meant. A fix needs a restore that marks itself,
such as by a new cluster id.

**Attempt:** Commit 148b8d2 built the last two rules together. It fixed this bug, but a site that starts empty then outranked the
real disks: it [erased an inventory](epochs-1-expired-block-erases-the-inventory.md) and
[discarded every image](epochs-2-empty-table-outranks-the-images.md). Those losses are worse, so both rules were undone.

Its third part, by which a node served no entry of its history under a reused number, was undone too. See
[epochs-3](epochs-3-reused-initial-version.md).

**Fix:** The restore marks itself in the change log, and the epochs and the session tables are untouched. If the primary accepts `rules.toml` while a node has
never answered, which takes `cluster recover`, the log gets a `restore_time`. Before the primary stores a set from outside its log, it loads that set. If the set
predates the mark, and a client has changed the rules since, the site's set is activated again under a higher number. The replaced set goes into the history, with a
warning in the log, unless the site has used its number. The expiry of a block is no such change, and a start without the data volumes has no mark, so in both cases the old disk still wins.

A first version compared only the highest set. The old one then won by its view while the renumbered set was pending, and also when its node crashed before the primary had fetched it.

**Cost:** After a forced recovery from an outdated `rules.toml` and one edit, a returning disk no longer brings its inventory back by itself: that takes
`rules rollback VERSION --servers replace`. The primary compiles the competing sets before it stores one from a disk, and waits up to 3 s for a failed holder.
The change log has one more field. A change through release 0.1.0 drops the mark with the log.

**Still open:** If the whole site starts together with a voter's old `image`, that image wins the recovery by its epoch, with its sessions and its active rules.
Nor is a restore marked if every node answered during it, and an old disk is put back later.

**Tests:** `RestoreTest.DiskFromBeforeARestoreUndoesNoEdit`, its variants with crashes and failovers, `test_a_disk_from_before_a_restore_undoes_no_change`,
`test_a_rollback_restores_the_set_of_a_disk_from_before_a_restore` and `test_an_edit_after_a_start_without_the_data_volumes_erases_no_inventory`.
`DiskFromBeforeARestoreUndoesNoEditAndNoSessionAtAPowerCycle` is expected to fail for a voter.

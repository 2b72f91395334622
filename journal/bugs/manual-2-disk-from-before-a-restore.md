# manual-2: A machine that was off during a restore undid later changes

**Found by:** a model tester (manual).

**Symptom:** One node was off during a restore, which ended with `seawall cluster recover`. It returned with its old disk.
The site activated that disk's version 9, and lost a server that was added after the restore, in version 5.

**Cause:** `RuleCoordinator::supersedes_highest_rules` orders sets by their views. A restored cluster keeps its id, but its
views start again, so the old set seems to be the later one. It also yields to a tracker that has activated a higher set.

**Fix:** Three parts:

- A recovery in which no answering node has a table takes its epoch from the wall clock, so the views of a restored cluster follow
  those of any old disk. That also keeps the restored sessions if the old disk returns at a restart of the whole site.
- A set that a tracker has activated overrides only a pending set of a later view, and no longer an active one.
- The returning node's history can have other content under the restored cluster's numbers. The node now compares the time of
  each entry with the change log. It serves no entry whose number was reused, and a rollback without a version skips the abandoned ones.

An unchanged backup still yields to a higher set, as [edits-4](edits-4-restored-file-supersedes.md) requires.

A new cluster id at each restore was rejected without being built: it protects only operators who use a new procedure.

**Cost:** Both histories have confirmed changes, and now the later one always wins. An operator may force a recovery with empty disks and
an outdated `rules.toml`, and make one edit. A returning tracker then no longer brings back the inventory. Its history still has it, within
the usual limits, for `rules show` and `rollback VERSION --servers replace`. The removal of an expired block counts as an edit.

The order depends on the wall clock at the restore being later than at the cluster's first start, plus 1 s for each recovery since. If it is
not, the old set can still win. Epochs of new clusters have ten digits. No format changes.

**Test:** `RestoreTest` and `test_a_disk_from_before_a_restore_undoes_no_change`, each with a returning voter and a returning filter.

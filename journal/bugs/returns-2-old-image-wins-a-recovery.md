# returns-2: one old image wins a recovery, and evicts established sessions (open)

**Found by:** a model tester (returns).

**Symptom:** A site of two voters started without its data volumes, and established 90,000 sessions, with `max_sessions = 100000`. One voter then got its volume back, with
90,000 other sessions. Those returned, and every node dropped about 38,000 of the established ones. With three voters, the same happened if another voter was down:
no node was `ready` until that one returned, and the sessions were lost then. Nothing was lost with an empty disk, or beside two running voters.

The image won every run in which the old site had restarted before, and 2 of 12 with equal epochs. Commit bee88f8 loses as many sessions, and nodes of release 0.1.0 abort.

**Cause:** `ViewChangeInitiator::choose_source` ranks the answers of a recovery by version, even if an intact voter has every commit. The running nodes then diverge,
and can resubmit only what fits beside the image. [manual-2](manual-2-disk-from-before-a-restore.md) is the same mistake for rules.

**Not fixed:** If the intact voters have every commit, only their tables could be ranked. This has not been tried, and that proof fails in the case with three voters.

**Test:** `test_a_single_old_image_does_not_replace_the_table_of_an_intact_voter` is expected to fail.

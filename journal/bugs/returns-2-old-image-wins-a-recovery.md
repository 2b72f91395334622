# returns-2: one old image wins a recovery, and evicts established sessions

**Found by:** a model tester (returns).

**Symptom:** A site of two voters started without its data volumes, and established 90,000 sessions, with `max_sessions = 100000`. One voter then got its volume back, with
90,000 other sessions. Those returned, and every node dropped about 38,000 of the established ones. With three voters, the same happened if another voter was down:
no node was `ready` until that one returned, and the sessions were lost then. Nothing was lost with an empty disk, or beside two running voters.

The image won every run in which the old site had restarted before, and 2 of 12 with equal epochs. Commit bee88f8 loses as many sessions, and nodes of release 0.1.0 abort.

**Cause:** `ViewChangeInitiator::choose_source` ranks the answers of a recovery by version, even if an intact voter has every commit. The running nodes then diverge,
and can resubmit only what fits beside the image. [manual-2](manual-2-disk-from-before-a-restore.md) is the same mistake for rules.

**Fix:** Answers to a fence name the table's views. A restored table is no source if it shares no view with an intact voter's, nor is a single image that shares
none with a survivor's. The recovery then runs as it always did if the image had the lower epoch. Ranking only intact voters that provably have every commit
would have missed the case with three voters. In both original cases, all 90,000 established sessions stay, and no old one returns.

**Cost:** One more field in those answers, in the unreleased wire version 2.

**Limits:** With three voters of which one is down, new sessions still wait for that one, because the image's higher fence defeats the proof.
The highest version still wins in three cases: the image has 64 views above the running table's and no intact voter provably has every commit, so that the
running nodes could merely be far behind; two images return while no voter is intact; or the nodes run release 0.1.0.

**Tests:** `test_a_single_old_image_does_not_replace_the_table_of_an_intact_voter` and `ReturningImageTest.SingleImageOfAHigherEpoch*`.
`NewSessionsDoNotWaitForTheMissingVoter` and `SingleImageWithOver64ViewsRevivesNothing` show the first two limits, and are expected to fail.

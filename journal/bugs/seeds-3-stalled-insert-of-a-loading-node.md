# seeds-3: a stalled insert of a loading node revived a session

**Found by:** the simulator, in seed 406187, one of 16,000 seeds from 400001.

**Symptom:** A voter's links stall for 12.6 s just as it starts to load a snapshot. When they resume, a session that the other trackers have
established and expired meanwhile is live again without a packet.

**Cause:** The voter had submitted that flow too. The primary [refuses such a delayed submission](simulator-1-delayed-submission.md) by the version in the
preceding poll, but a loading node names no version and was exempt.

**Fix:** The primary answers "submit again" to a non-member without a version, unless that node has answered one of its polls [within 1 s](survivors-2-slow-loading-voter.md).
The reply takes the same connection as the submission.

**Cost:** The primary polls only voters. A tracker without a vote that is no member therefore establishes nothing until it has loaded its snapshot.
It is given no flows to confirm while another tracker is `ready`.

**Tests:** `ReloadTest.StalledSubmissionOfALoadingNodeRevivesNothing` and `Campaign.StalledInsertOfALoadingNodeRevivesNoSession`.
`ReloadTest.LoadingVoterThatAnswersPollsEstablishesSessions` checks that a working link still delivers inserts.

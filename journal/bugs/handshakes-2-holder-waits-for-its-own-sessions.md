# handshakes-2: a holder stays out until it has fetched copies of its own extra sessions

**Found by:** a model tester (handshakes), from an observation during the fix of [horizons-3](horizons-3-paused-holder-leaves-no-filter.md).

**Symptom:** Without a quorum, a holder of 1.5 million extra sessions was paused for 0.15 or 1 s while another filter fetched them. It then stayed `down` for 0.5 to 1 s, and
the filter in use dropped those that it lacked. If the holder's first BFD session came up 0.1 s after its reload, it stayed `down` for 1 s, and the other filter never withdrew.
Without either delay, the loss ended within 0.1 s of the holder's return. No session was lost for good.

**Cause:** The first part of a transfer makes its receiver a holder too. A filter that is not in use
[stays out until it has fetched from every holder](witness-5-filter-serves-before-extra-sessions.md), including one with only a copy of its own sessions.

**Fix:** Each part of a transfer names every set that its sessions may belong to, and the receiver names these in its replies. A filter does not wait for a holder if
it has all of that holder's sets, complete or copied in part. Comparing only the complete sets would miss a partial copy from a third holder that has failed.

**Cost:** One more field in replies and in those parts, in the unreleased wire version 2.

**Tests:** `ReturningHolder.HolderDoesNotWaitForCopiesOfItsOwnSessions`. `HolderWaitsForAPartialCopyOfTheSessionsOfAFailedHolder` checks the wait that must remain.
The case with 1.5 million sessions on real processes was not run again.

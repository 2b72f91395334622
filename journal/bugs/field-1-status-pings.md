# Opening the server list blocked a player

**Found by:** a model tester, on commit f719d86.

**Symptom:** A list with 8 entries of one proxy blocked 10 of 10 players for 60 s. So did any 6 logins at once behind one address (K27).

**Cause:** A status ping was charged as a login, and the first excess started a whole block.

**Fix:** A status request is refunded, and an excess first [pauses the source](../source-pauses.md).

**Test:** `CountsNoStatusRequestAsALogin`, `TellsAStatusRequestFromALogin`, `OnlyPausesPlayersWhoArriveAtOnce`, `NeverBlocksRandomArrivalsAtFourFifthsOfTheRate`, and `test_random_arrivals_below_the_rate_are_not_blocked_while_trackers_stall`.

**Cost:** See the design.

# resends-1: a loading third voter stops the ticks after a recovery

**Found by:** the simulator, in seed 7421057. It fails on bee88f8 too.

**Symptom:** With an idle timeout of 1 s, a session outlasts P5's bound of twice the timeout plus 2 s after the last fault, by about one tick.

**Cause:** A recovery view makes every answering voter a member (since a271927), even one that is loading a snapshot. A tick needs every member's
progress, so none passes until that voter is verified, here after 0.65 s, or lost, after 3 s. A filter is still lost then, and no other was ready throughout
the first tick, so that tick restarts the hold. Unlike in [joins-3](joins-3-clock-stop-and-slow-recovery.md), the two other voters have the table.

**Fix:** The voter stays a member, so recoveries are unchanged, but `TickClock` treats it as lost while it keeps answering that it is not verified. No tick waits for it,
the recovery's hold covers its earlier hits, and the hold restarts while a router may use it. After the first tick, a silence or a verification ends this for the view.

**First attempt:** Exempting only a process that had never been verified passed the unit test, but not the seed, whose voter reloads after a network partition.

**Cost:** A voter that loads for over 3 s after a recovery is no longer reported as lost.

**Tests:** `LoadingMember` and `Campaign.ReloadingVoterDelaysNoExpiryAfterARecovery`.

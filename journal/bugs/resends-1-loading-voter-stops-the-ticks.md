# resends-1: a loading third voter stops the ticks after a recovery (open)

**Found by:** the simulator, in seed 7421057. It fails on bee88f8 too.

**Symptom:** With an idle timeout of 1 s, a session outlasts P5's bound of twice the timeout plus 2 s after the last fault, by about one tick.

**Cause:** A recovery view makes every answering voter a member (since a271927), even one that is loading a snapshot. A tick needs every member's
progress, so none passes until that voter is verified, here after 0.65 s, or lost, after 3 s. A filter is still lost then, and no other was ready throughout
the first tick, so that tick restarts the hold. Unlike in [joins-3](joins-3-clock-stop-and-slow-recovery.md), the two other voters have the table.

**Not fixed:** No fix has been tried. That membership keeps the voter from being excluded from the view's commits, so a change would touch the safety of recoveries.

**Test:** `KnownClockIssues.LoadingThirdVoterDoesNotStopTheTicksAfterARecovery` is expected to fail.

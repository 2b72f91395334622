# The receive pacer exceeded its delay bound

**Found by** a model reviewer, in commit ccf4dde1.

**Cause.** A timer that was armed ahead stayed valid although the work had risen, so waiting and processing took 3.5 intervals for one period.

**Fix.** An armed timer must also meet the bound of three intervals. The longer period again starts at an eighth of a core, as its unchanged test requires,
so the gain that [paced wake-ups](../paced-wake-ups.md) measured at 0.5 Mpps may be smaller.

**Test.** `BusyReceivePacer.BoundsTheDelayWhenTheWorkRisesAfterATimerWasArmed`.

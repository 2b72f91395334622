# A block after observe mode had no upper bound

**Found by:** a model tester, on commit f719d86.

**Symptom:** 3,000 logins in `observe` blocked an address for 10 minutes of `enforce`, whatever limits were pushed.

**Cause:** Every flow added time to the debt, also while no filter enforced the block, and the block lasted until that was repaid.

**Fix:** The debt is in flows and bounded, and a block ends by its time alone. The end of `observe` clears a refusal, and a block through which flows still pass does not double.

**Test:** `KeepsNoRefusalFromObserveMode`, `AnExemptSourceAccumulatesNoLongerBlock`.

**Cost:** None.

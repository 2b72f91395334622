# rules-1: a timed block over the prefix limit stopped all rule changes

**Found by:** a model tester.

**Symptom:** Beside a list of 1,999,999 prefixes, a second block was accepted. No node could load that set, and after a restart of the
primary no change succeeded.

**Cause:** Edits validate only the parts that they touch, and the check of blocks omitted the total of prefixes. A server edit that copies
in the 65,536th profile had the same effect.

**Fix:** Blocks and whole sets share `validate_rule_totals`. The primary also runs `validate_spec`, as every node does, on the result of
each batch, and halves a failing batch until it can refuse the one edit. An unloadable set that an earlier release left pending is not
abandoned.

**Test:** `BlockAboveThePrefixLimitIsInvalid` and `RefusesOnlyTheEditWhoseResultNoNodeCouldLoad`.

**Cost:** One more validation of the set per batch, at the primary.

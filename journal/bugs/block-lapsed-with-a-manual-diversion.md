# A block lapsed at the end of a manual diversion

**Found by** a model tester.

**Symptom.** A blocked player's session passed again for up to 150 s after `seawall divert` ended.

**Cause.** Only an attack took over a manual diversion, and no scan for blocks was due at its end.

**Fix.** `continue_diversion` takes it over for either cause, and a scan is due 3 s before the end.

**Test.** `BlockTakesOverAManualDiversionAtItsEnd`. Only the tester's case, which passes, covers the time of the scan.

**Cost.** One scan of the table per manual diversion, while a block exists.

A second model tester found the same gap after the suspension that `upstream withdraw --for` sets. A scan is now due then too; only that tester's case covers it.

# An overload shed later fragments of an allowed source

**Found by:** a model tester (shedding).

**Symptom:** During 4 million later fragments per second, an allowed source's datagrams were lost if their first fragment arrived last, or at another filter.

**Cause:** `AllowedPacketSelector` recognized a later fragment only after its worker had seen an allowed first fragment of the address pair. The fragment buffer ranked it with the flood.

**Fix:** Both match a later fragment against the `allow` rules that name a source and no port. That decides only whether it may wait; its first fragment still decides the verdict.

**Test:** `OverloadTest.ShedsNoLaterFragmentOfAnAllowedSourceBeforeItsFirstOne` and `FloodOfLaterFragments.LeavesAnAllowedSourceWhoseFirstFragmentArrivesLast`.

**Cost:** While such a rule exists, one bitmap test for each later fragment. It was not measured.

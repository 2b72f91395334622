# An overload sheds later fragments of an allowed source (open)

**Found by:** a model tester (shedding).

**Symptom:** During 4 million later fragments per second, an allowed source's datagrams are lost if their first fragment arrives last, or at another filter.

**Cause:** `AllowedPacketSelector` recognizes a later fragment only after its worker has seen an allowed first fragment of the address pair.

**Fix:** None yet. Both the selector and the buffer's `find_priority` would have to match a later fragment against rules that name only a source.

**Test:** `OverloadTest.ShedsNoLaterFragmentOfAnAllowedSourceBeforeItsFirstOne`, expected to fail.

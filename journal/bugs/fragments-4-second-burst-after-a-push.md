# Listing an IPv6 server granted a second burst of unrelated fragments

**Found by:** a model tester (fragments). It came with the fix of [players-1](players-1-unrelated-fragments-fill-reassembly.md).

**Symptom:** A push listed a flooded server, and 804 fragments instead of 501 reached it in 20 s.

**Cause:** `UnrelatedFragmentLimiter` chose its bucket by the server's index, which that push changes.

**Fix:** It uses a keyed hash of the address. Two servers share one of the 262,144 buckets only by chance.

**Test:** `Fragments.WithoutAFirstFragmentGetNoNewBurstWhenAPushListsTheServer`.

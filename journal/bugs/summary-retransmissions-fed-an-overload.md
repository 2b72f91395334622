# Retransmitted summaries fed an overload

**Found by:** a model tester, by reading.

**Symptom:** With an owner that read two thirds of the offered blocks, retransmissions added 43% to its load.

**Cause:** A full socket drops some datagrams and acknowledges later ones, which looks like loss on the link.

**Fix:** While acknowledgements take 40 ms, a link retransmits one block per 20 ms.

**Test:** `RetransmitsLittleToAnOwnerWhoseSocketOverflows` in `tests/unit/tracker/summary_transport_test.cpp`.

**Cost:** Lost blocks wait until the owner has caught up.

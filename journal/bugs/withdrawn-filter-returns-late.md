# A filter on slow links stays down after all other filters die (open)

**Found by:** a model tester (stops-1), after 8ce9c486.

**Symptom:** A filter withdrew for being behind on slow links, and its router forwards no queries. After all other filters were killed it stayed `down` for 1 to 4 s,
so none forwarded. On the simulated clock it takes 2.1 s with 1 s of input delay. With 20,000 bytes/s per link and 10,000 joins/s, it had not returned after 10 s.

**Cause (read only):** `LateReplies` counts a filter as in use while a late reply names it. Replies from before the deaths keep arriving for as long as the
links' backlog lasts, and each counts for its round trip again, up to 3 s.

**Fix:** none. A shorter timeout would return the filter between two late replies, while the others are alive.

**Test:** `FilterOnDelayedLinksReturnsSoonAfterTheOtherFiltersDie` and `FilterOnNarrowLinksReturnsSoonAfterTheOtherFiltersDie` in
`tests/unit/replication/known_issues_test.cpp` are expected to fail.

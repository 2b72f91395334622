# A small flood of fragments costs some new clients their first datagram (open)

**Found by:** a model tester (fragments). It came with the fix of [players-1](players-1-unrelated-fragments-fill-reassembly.md); release 0.1.0 dropped
such fragments even without a flood.

**Symptom:** Beside 25 unrelated fragments per second, each new client whose fragments arrive in reverse order needs one retransmission. So does
one whose later fragments reach [another filter](fragments-1-later-fragments-at-another-filter.md). The incomplete datagrams of the latter can also
[fill the reassembly memory](reassembly-1-joins-fill-the-memory.md).

**Cause:** The flood takes the tokens of `UnrelatedFragmentLimiter`.

**Why it is open:** Until its first fragment has passed, a client's fragment equals the flood's, and filters buffer no packets. Passing both stops the
fragmented datagrams of all sessions from 28 fragments per second on (IPv4: 56), which is worse than a retransmission.

**Attempt:** Unrelated fragments pass within their sixteenth, without the limiter (`experiments/open_fragment_bugs.patch`). That passes the test below. But
beside 60 of them per second for 40 s, a Linux server lost 298 of its sessions' 2,000 datagrams and 654 of 4,800 joins. With the limiter it lost none.

**Test:** `KnownFragmentIssues.ReorderedFirstDatagramPassesUnderAFlood` is expected to fail.

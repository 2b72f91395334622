# A one-way failure between two filters loses every split datagram

**Found by:** a model tester, in commit 503db637. It is open.

**Breaks:** P1, and "A filter forwards a fragmented datagram completely or not at all."

**Symptom:** A firewall drops filter-1's connections to the peer port of filter-2, and the opposite direction works. All nodes stay `ready`. Each datagram of an established
session whose fragments reach both filters is lost, and the server gets one of its fragments, which occupies its reassembly memory.

**Steps:** Import 50 strong sessions, start the fault, wait 3 s, and send 1,000 datagrams of two fragments, each fragment to a random filter. About half are split.

| Link between the filters | Incomplete at the next hop | Runs |
|---|---|---|
| Intact, cut both ways, or 300 ms of delay each way | 0 | 1, 2 and 1 |
| Cut one way | 494 to 533, each with the fragment that filter-2 had | 3 |
| 800 ms of delay each way | 489 and 543, each with its first fragment | 2 |
| 1,100 ms of delay each way | 489, without any fragment | 1 |

**Cause (read):** `FragmentExchange::detect_silent_filter` only asks whether reports arrive, not whether the other filter gets this one's in time. Filter-2 hears nothing and passes its
fragments singly. Filter-1 hears its heartbeats, and waits for a notice or a release that depends on its own lost report. Delayed heartbeats also count, although
the three messages of an exchange then outlast the buffer's 2 s.

**Test:** None yet.

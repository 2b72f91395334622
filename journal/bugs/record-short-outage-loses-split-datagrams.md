# A short outage between filters loses split datagrams

**Found by** a model tester, in the [record check of 503db637](../record-check-503db637.md). Release f719d86 has it too.

**How it showed.** Three filters got about 2,000 fragmented datagrams of sessions per second, half of them with a random filter for each fragment.
Every fragment went to a `ready` filter, so no limit applies. A few of the lost datagrams were forwarded in part, which "completely or not at all" excludes.

| Fault | Outages with a loss | Datagrams lost |
|---|---|---|
| The link between two filters drops all packets for about 0.6 s | 6 of 6 | 1,490, from the whole outage; 9 in part |
| The same for about 0.5 s | 4 of 6 | 934; 19 in part |
| One filter's link fails for 0.2 to 2 s, and it becomes `ready` again | 3 of 9, 6 of 21 | 59 and 143, up to 75 ms after its return; 76 in part |
| Control: the first fault for about 0.15 s, or 1.6 s | 0 of 12 | None |
| Control: only the link from the router fails | 0 of 9 | None |

Datagrams that reached a single filter all passed.

**Cause,** from reading. `PeerSender::must_reconnect` replaces the soft-state connection 80 ms after an unanswered retransmission, and each failure discards the queued messages.
`FragmentBuffer` reports a fragment once (`is_reported`) and sends its release once. `FragmentExchange` learns nothing of the disconnection, and forwards fragments singly only after
700 ms of silence. A shorter outage is thus too long for TCP and too short for that fallback. A returning filter becomes `ready` through its connections to the voters, possibly before those to the other filters are back.

**Fix.** None yet. Treating a disconnection like silence, in both directions, would pass the held fragments of sessions. Repeating the notices and releases after a reconnection would keep datagrams whole too.

**Test.** None yet.

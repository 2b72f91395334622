# admission-7: source ports reordered a session's fragments

**Found by** a model tester (admission), as a regression against 1fad856.

**Symptom.** A Linux server lost up to 84% of a session's fragmented datagrams, sent in bursts of 100, although the filter forwarded every fragment.

**Cause.** The outer source port followed the 5-tuple's hash, which is 0 for a later fragment, and a batch is sent port by port. So all its later
fragments preceded all its first ones, further apart than the server's `ipfrag_max_dist` of 64.

**Fix.** `OutputHasher` hashes all packets of an address pair by that pair, while it sends fragments and for 10 s more. Rejected on paper:
hashing every packet by its pair makes a proxy's flows one outer flow; hashing only fragments that way reorders them against the flow's whole
datagrams; the first fragment's hash is unknown to a fragment that overtakes it.

**Test.** `test_fragments_share_the_outer_source_port_of_their_address_pair` in `tests/interop/test_packet_ports.py`.

**Cost.** 16 KiB per worker. One comparison per forwarded packet, and one more hash while the worker forwards fragments; not measured.

**A second cause.** With two workers, and the whole site on three cores, 16 to 40 of 20,000 datagrams were still lost (before: 119 and 126; 1fad856: 0).
A worker that [steals](../work-stealing.md) can overtake half of a datagram by a whole batch. Stealing now starts at a backlog of 3 ms instead of 0.5 ms,
which adds that delay at the start of an imbalance (`QueueReader.LeavesAShortBacklogToTheOwnerOfTheQueue`). Three runs then lost 1, 0 and 3, so a
worker that is descheduled for longer can still cost a datagram.

**Still open.** `PortGroupTest.NoPortOvertakesAFirstFragmentThatAnotherHolds` is expected to fail. In an attempt
(`experiments/open_packet_bugs.patch`), no other worker reads a queue while one holds an unsent fragment from it. That fixes the test, but
a few fragments then limit the whole queue to one worker. One outer flow of 50,000 packets per second, 2% of them fragments, went to three
ports that take 30 us per packet. Percent of 500,000 packets, on sockets and on AF_XDP; one run each, on shared cores:

| Other workers wait | Dropped at the queue | Read behind a backlog of over 8 ms |
|---|---|---|
| Never, as now | 0, 0 | 0, 0 |
| Until the fragment is sent | 26, 28 | All that were read |
| The same, up to a backlog of 50 ms | 0, 0 | 99, 99 |

A busy worker sheds new flows from a backlog of 4 ms on, so any useful wait costs joins, and the bug returns after it.

Handing only the overtaking fragment to the delayed worker is not enough: that worker can also be descheduled between two fragments of its
own batch. A fix must let one worker at a time send all fragments of an address pair, in the order of their arrival, while the others forward the
remaining packets. That needs a shared, bounded queue of copies, ordered across concurrent reads of a socket. It was not built.

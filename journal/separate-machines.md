# Faults on separate machines

## Set-up
`scenarios/separate-machines.toml` on 3 trackers, 4 filters and the lab, each on its own VM, MTU 1500, a tunnelled network
of about 0.2 Mpps. Injected under load: power loss of a tracker and of a filter, two partitions, 1% loss between all
nodes, two disks capped at 20 operations per second, wall-clock steps of hours on every node, and the replacement of a
tracker's and a filter's machine by empty ones.

## Three failed runs, and the wrong guesses
| Run | Result | First explanation |
|---|---|---|
| 1 | 268 packets lost at 182.0 s, at all filters at once. No node logged anything. The lab machine's interface counted 33,995 transmit drops. | A stall of the tunnel, perhaps from the clock steps at 180 s. Its queue was raised from 2,000 to 32,000 packets. |
| 2 | 12 packets lost at 8.8 s, the moment at which that queue was resized; the interface counted 30 drops. A delay spike at 182 s. | The resize |
| 3 | No interface drop, but at 182.08 s the lab lost BFD to every filter for 100 ms: 407 packets had no route. | Not chance: three runs had an event at the same instant |

Eight clock steps on every node under the same load, with an independent UDP echo beside it, showed no gap, which ruled the
steps out. The instant is 140 s + 2 x 20 s + 2 s: the end of the packet-loss period plus the bound on expiry. Every
departed session that the checker had been watching through five faults got that one deadline, and the lab sent all their
probes in one burst that its own link could not carry. The longer queue had only turned the drops into a delay above the
BFD timeout.

The lab now sends the first 100 such sessions' probes of each thread at the deadline and the rest at 2,000 per second. The
faults, load, seed and limits are unchanged.

## Whole-site power loss
With 200,163 sessions, all seven machines lost power at once and unsynced writes were discarded. All nodes were ready
within a second of their start, with the same digest as before.

## Result
With the paced probes the run passed: no violation in 2.54 million P1 samples, no packet dropped, propagation at most 38 ms,
and the two empty machines ready 0.6 s and 1.1 s after their start.

One run on 7e0a346, with 2 cores per node and 4 for the lab, passed too: no violation in 2.56 million P1 samples, no
session disconnected and no established packet dropped. The two filter failures cost 162 packets before the router reacted.
Establishment paused for at most 188 ms, undisturbed propagation took at most 55 ms, all 25 pushes were accepted, and the
empty machines were again ready after 0.6 s and 1.1 s. The power loss tore the last record of the tracker's image, which
it reported and ignored.

## 64 filters and 8 trackers
`scenarios/scale-machines.toml` on 25 VMs: the lab on 6 cores, each tracker on 2, and four filters on each of 16 VMs with 2. The
lab's tunnel carried about 170,000 packets per second in both directions together, and nothing is batched when a few thousand
packets go to 64 filters. Five runs failed, the first three because the lab overloaded its own link:

| Run | Result | Cause | Change |
|---|---|---|---|
| 1 | Stopped in the ramp: 9 million transmit drops at the lab | Slow joins were probed at 64 filters for more rounds, which made joins slower | At most 1,000 probes per sample; 100,000 sessions instead of 150,000 |
| 2 | Stopped 5 s into the timeline: 9 filters ready | The first audit, 40,000 probes per second, cost BFD packets, and each returning filter got another audit | 2,000 probes per rejoin |
| 3 | Stopped at 35 s: 889 packets lost at 25 s, during transmit drops | The link was full | 30,000 sessions, 1,000 probes per rejoin. Expiry probes are paced by their number, not by sessions. |
| 4 | No loss, but 615 withdrawals and one late join | BFD at 3 x 20 ms over tunnels with a p99 delay of 229 ms; the filters that were examined had stayed `ready`. Status polls took two of the lab's cores. | BFD at 4 x 60 ms; polls every 720 ms |
| 5 | No loss, propagation at most 101 ms, but 67 withdrawals | One VM lost a tenth of its time to the hypervisor. Its four filters stalled for 40 to 67 ms and were not confirmed as current in time. | Two filters per VM, on 32 VMs. Of 44 VMs, the four with the most steal time in an 8 s test were left out. |

The sixth run passed (commit 7e0a346), with 30,000 sessions, 2,100 changes per second and BFD at 4 x 60 ms: no violation and no
withdrawal, propagation p99 62 ms and at most 91 ms, and four filters back within 1.1 s. The killed tracker was not the primary
in that run; in the fifth it was, and establishment paused for 363 ms. The load is far below the site's, so this shows the
fan-out and not its rate.

The same 72 nodes on one machine are `scenarios/scale-nodes.toml`:

| Machine and load | Result |
|---|---|
| 8 cores, a hundredth of the load | No primary after 2 minutes. Nodes without a donor poll the others, and the TLS handshakes between all pairs time out and start again: 3,500 connections per second, and 5 cores in the key exchange. Polling 8 nodes at a time did not end it. |
| 32 cores, 5 million sessions, 20 Mpps, pinned workers | Overloaded from the first second: 725,104 packets lost. The primary's worker shared one core with its replication threads, and the filters' cores were 88% busy. |
| 32 cores, 3.2 million sessions, 4 Mpps, unpinned | No violation and propagation at most 79 ms, but only 289,000 changes per second. Replication and peer threads took 10 cores, and BFD 2.6. |
| The same with 3.6 million sessions (commit 7e0a346) | Passed: 322,000 changes per second, propagation p99 24 ms and at most 67 ms, and a pause of 112 ms when the primary died |

## The test network is the limit of `scale-machines`
The passing runs above had a lowered load. This one used the scenario as shipped, with BFD at its default of 3 x 20 ms, on 73 VMs:
8 cores for the lab, 4 per tracker, 2 per filter, MTU 1500. The build was a draft of commit 807d085.

First the link alone, without Seawall: the lab's VM sent 112-byte datagrams to the 64 filter VMs for 4 s, and they returned every
second one. Two runs each:

| Sent per second | Echoes lost | Round trip p50, ms |
|---|---|---|
| 80,000 | 0.06% (one run) | 15 |
| 100,000 | 4.7%, 4.4% | 31, 25 |
| 140,000 | 24%, 28% | 32, 32 |

One single-threaded tunnel process carries a VM's traffic. The scenario needs more than that:

| Run | Offered by the lab, per second | Dropped by its own interface, per second | Result |
|---|---|---|---|
| As shipped: the ramp's first 25 s | 100,000 to 112,000 | Up to 9,000 | Failed; stopped at 137,000 of 150,000 sessions |
| The same, once failed joins are retried | 150,000 | 36,000 to 62,000 | |
| For diagnosis, `--scale 0.2`: the ramp | 70,000 to 80,000 | Up to 1,200 | 781 violations, in the intervals with drops or next to them |
| The same: the first audit of 64 filters | 490,000 | 370,000 | The lab's router lost BFD to 54 filters, and audited each again on its return |

A fifth of the players lowers the rate by only a quarter, presumably because most of it is the checker's probes, which go to each of 64 filters.
So the scenario needs a link of about 0.5 Mpps, six times what this network carries without loss. Its header had claimed 0.2.

The nodes' own links were not the limit. Their logs prove no compliance, but show no fault: in each run only two nodes ever reported that they were not
current, and in the second one four killed filters and a killed backup were `ready` again. No run on separate machines has checked the promises for 72 nodes at this load.

## Agents
`seawall-lab agent` plays the router and the next hop on each machine, so BFD and fast floods cross no link, and the rest is batched.

| Question | Choice | Rejected |
|---|---|---|
| Where do the sessions and the records live? | In the lab, as before | Beside the filters: a power loss would destroy the evidence. |
| Transport | TCP, reset after 300 ms of silence. A round trip above 50 ms counts as a stall. | UDP with sequence numbers: each lost datagram takes 30 samples along and makes the run invalid, and this network loses 0.06% at best. |
| Encoding | Each datagram without its trailing zeros and the prefix that it shares with the previous one: about 40 bytes | Descriptors are as short, but the return path must carry the real bytes, or a changed packet would go unnoticed. |
| Clocks | Only the lab's. A packet's arrival is when its relay reaches the lab. | Timestamps at the agents need offsets and error bounds, and only `added_delay_ms` would gain. |
| A dead machine | Its agent's silence takes its nodes out of use | BFD across the link, which failed under load. The price is that losses are excused for 300 ms longer. |

`tests/interop/agent_site.py` gives each node a network namespace and cycles the power of each period's nodes. With
`scale-machines`' whole load for 135 s, but 16 filters and 4 trackers on 4 cores, one run passed: no violation in 3.1 million P1
samples, propagation at most 42 ms, and 337 ms of loss when four filters lost power. The lab's link carried 10,500 TCP segments per
second in both directions together. That is about 525 per agent, so 72 agents should need about 38,000, half of what the test network
carries. 72 nodes have not run, because they need an idle 32-core machine. Run them in namespaces first:

```sh
PYTHONPATH=tests/system python3 tests/interop/agent_site.py scenarios/scale-machines.toml 8 64
```

### The question for separate machines
Do the promises hold for 64 filters and 8 trackers through a power loss, a partition and an upgrade, when each node has its own
kernel, disk and clock, and the links have real delay and loss? Namespaces share all of those. With `hosts` listing the nodes'
machines, the lab at `LAB`, and the directory `site` copied to every machine:

```sh
seawall init site --hosts hosts --protect 198.18.0.0/15 --mode enforce --router 127.0.0.1:7301 --next-hop 127.0.0.1:7302
sed -Ei 's/^(udp|tcp) = ".*"/\1 = "20s"/' site/rules.toml
# On each machine, and again after its power loss:
seawall-lab agent --cluster site --listen "$ADDRESS:7300" --lab "$LAB" &
seawall "$ROLE" --name "$NAME" --cluster site &
# On the lab's machine:
seawall-lab run scenarios/scale-machines.toml --cluster site --agent-port 7300 --seed "$RANDOM" --report report.json
```

When the lab prints `filter-crashes`, cut the power of `filter-1` to `filter-4`; at `primary-crash`, that of `tracker-1`. Restart them
within 5 s. For the partition and the upgrade, run `scenarios/scale-machines-upgrade.toml` in the same way; its header gives the times.
The smallest cluster that answers this has 41 machines: 32 with two filters each, 8 trackers and the lab. Put each period's nodes
on machines that have no others.

### Three runs with agents, on machines that stalled
The first two used commit f719d86, the scenarios as shipped, BFD at 3 x 20 ms and an MTU of 1500. The agents removed the limit of the lab's link: its interface dropped 3 of
2.5 million packets. But the hypervisors withheld up to 43% of a VM's time (steal time), so neither run passed.

| | `scale-machines`, seed 30087 | `scale-machines-upgrade`, seed 26609 |
|---|---|---|
| Machines | 41, with two filters on each of 32 | The 33 of 55 with the least steal time in a 10 s test, with two or three filters on each of 24 |
| Faults | Power loss of four filters, and of the primary | A partition of two trackers and eight filters; two trackers and four filters upgraded from 6a3d1eb |
| Steal time | Up to 43%, and over 15% on 14 VMs | Up to 43%; 5% or more on all but one |
| Violations | None, in 5.1 million P1 samples; no established packet dropped; 372 lost on the way to a failed filter | 77,000 of P1 and 3.7 million of P2, from the ramp on |
| Rejoins | 5, within 2.2 s | 6, within 1.1 s |
| Failed because | Propagation reached 496 ms, when a stall replaced the primary, and 206 checks failed near stalls. Six nodes of the four worst VMs were out of use at the end. | The violations |

Selecting machines did not help: the steal time moved within minutes, and the worst VM of the second run had measured 0%.

The second run's violations are mostly, and perhaps all, the lab's. Every example in its report is at one of the three VMs whose agent lost its connection, 25, 13 and 2 times, and the
eight filters there counted 500,000 drops of any kind, the flood included. The lab had taken packets that were queued in such a connection for drops. They now make a run invalid.

A third run repeated `scale-machines-upgrade` (a draft of commit 984bc88d, seed 31896) on 15 larger VMs, with four or eight filters on each, because fewer hosts might stall less.
Steal time still reached 28%, and the run **failed** too. New sessions paused for at most 319 ms, and the six nodes were upgraded with rejoins of at most 0.63 s. But propagation reached 1.5 s,
1.5 million packets and probes were lost in the relay, and 14 violations of P1 and 1,350 of P2 remained. Its examples lie within 2 ms, at one VM with 24% steal time whose connection was
reset twice. The probable cause is that the lab learned of that connection's queue only from a late heartbeat, after it had judged the packets. It now notices the missing heartbeat instead. No run has confirmed that.

The question therefore stays open for a partition and an upgrade, and for the propagation time. It needs machines with dedicated cores. On slow links, the audit of each returning
filter adds load where a stall has just been, so fewer probes per rejoin may also be needed.

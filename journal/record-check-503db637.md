# Record check of 503db637

A model tester that wrote none of the code recorded unchanged nodes, one network namespace each, and read the changes since 767ebc28.
All verdicts and causes are model-labelled. Steal time was under 2% where it was measured; one run and the scripted checks had no reserved cores.

**No session was lost outside the limits, none expired early, and no forbidden packet passed.** It found two bugs:

| Bug | Promise |
|---|---|
| [A short outage between filters loses split datagrams](bugs/record-short-outage-loses-split-datagrams.md) | P1, D23 |
| [`cluster recover` advises a restore beside a deferred image](bugs/record-restore-advice-beside-a-deferred-image.md) | `docs/backup.md`, C22 |

## Runs

The new recorder follows BIRD's BFD sessions with 3 trackers and 3 filters, and records the verdict and checksum of each packet. Its traffic is IPv4 and IPv6,
and alternates every 4 s between 85% and 12% sessions, which are the conditions for the session cache and for the key filter. Every second, 1,200 TCP flows with a timeout of 3 s join.
A rule denies all probes, so one passes only as a packet of a session. A rule set is pushed every 1.6 s.

| Recorder | Table and faults | Packets | Result |
|---|---|---|---|
| New | 3.4 million sessions; 187 kills and stops, mostly around a voter's deferred image | 45 million | Held (note 1) |
| New | The same; restarts of the site, forced recoveries from one image, 3 upgrades to and from f719d86 | 8 million | Held (notes 2 and 3) |
| New | 200,000; 2 workers; 22 single faults and drains, 4 such upgrades | 39 million | 6 split datagrams lost: the first bug. 3 more at a SIGINT, which waits for no router. |
| New | 865,000 of 1,000,000; 2 workers; clock errors of 10%; 36 faults | 45 million | Held |
| New | 1 million; the filters share one core and shed 1.2 million packets | 30 million | Held |
| New, twice | Fragmented datagrams; 55 link outages, restarts, drains and periods of loss | 2 million | 143 split datagrams lost: the first bug |
| Kernel sockets behind the thinner | Timeouts of 1 to 4 s; 31 faults and operations | 690,538 | Held; all 60 TCP connections were complete |
| `tests/independent`, seed 503101 | 4.5 million; `random`; 83 faults | | **Failed** (note 4) |
| The same, seed 503102 | 4.5 million; `recovery` and seven scripted episodes; 63 faults | | Passed |
| The same, seed 503103 | `--sites --trackers 3`; `sites`; 14 faults | | Passed |

1. While two filters were dead without a quorum, 5,830 fragments without a session passed from addresses that had one. The manual allows that for later fragments beside a silent filter.
   That run did not record which fragment was the first. Later runs did, and no first one passed.
2. After every node but one voter's image was lost, 208 probes of short sessions were dropped. The sampled flows had joined in the last second: limit 3. The run ended early, because it
   destroyed the last holders 0.4 s after the remaining voter, on f719d86, had loaded onto an empty disk.
3. One join that needs the address index was dropped 3 ms after a cold filter came into use. It was not traced; see the leads.
4. 846 checks of joins failed while a limit was refusing sessions at a full table, which is [documented](../docs/session-limits.md#sharing-the-table). One filter was `down` without a fault while the recorder stalled.

Two further runs saturated the filters' one core, with 0.65 and 1.5 million packets per second, and lost packets of sessions, as the README's first known issue states.
They are no samples. No forbidden packet passed in them. Their dropped rule markers, exceeded budgets and seemingly returned sessions were attributed to queueing and loss, not traced.

## Verdicts

The IDs are those of the list of promises of f719d86. Samples are the new recorder's, and after "+" those of the other two.

| Promise | Verdict | Samples |
|---|---|---|
| B1, D7, P7 | Held | + 91,950 probes without a second tracker, 78,502 half-open flows |
| B2, C2 | Held below 90% of the table | 625,913 joins |
| B3, B10, C1, C3, C11 to C13, P1 | Held, except for split datagrams | 79.6 million probes + 678,971; 10 upgrades. Limit 1 excused 206,854 packets or datagrams. |
| B4, P2 | Held | 35,750 `ready` statuses + 538,737 |
| B5, R6; B6; B7 | Held | 311,533; 226,440; 97,974 markers of 388 valid and 102 invalid pushes; + 401,798 |
| B8, C15 | Held | + 15,848 probes at a full table |
| B9, C4, C10, D34 | Held | 2,557,168 probes after at least 0.83 timeouts; + 114,429, of which 39,024 follow only the server's packets |
| C5; C6; C7 | Held | 372,165 + 9,216; + 573; 664,874 + 18,767 |
| B11, D2, D4, R3, P6 | Held | 67.9 million keys near a session's, 1,055,120 blocked and 1,054,995 malformed packets; + 223,148 |
| C14 | Held | 26,690 digests |
| C21, C22 | Held for SIGKILL, but for the second bug's advice | Those of the second run; voters read 94 deferred images in all runs |
| C23 to C26 | Held | One episode each of `tests/independent` |
| C28, C29 | Held, without BGP | + 120,778 |
| D1; D5 | Held | 88 million forwarded packets; 1,053,938 |
| D6 | Held | 14.8 million probes and 118,854 datagrams in the run with shedding |
| D11; D15 | Held, against a bound for two services together; size and checksums held | 203,782 windows; 6.2 million challenges |
| D23 | **Broken** for split datagrams | 531,117 at one filter and 245,667 split ones without a filter's fault passed; 152 of 139,847 beside one did not. 177,146 fragments of incomplete datagrams were dropped. |
| `requires = "tcp_session"`, which reads the address index | Held, except for note 3 | 70,575 joins with a session, 140,516 without |
| A service's `max_sessions` at a new primary, after 700,000 unread counts | Held exactly | 200 services, after warm, cold and empty restarts |
| B12 to B14, C8, C9, C16 to C20, C27, P8, the other D, R and O | Not sampled, or only by `tests/independent` | |

## Leads

- A filter serves while `IndexBuilder` still applies up to 65,536 queued updates, which may explain note 3.
- Other soft state is also discarded when its connection is replaced: usage reports, challenge answers and handed-over flows.
- A forced recovery waits 1.5 s for a voter that is reading its deferred image. That voter has already answered status requests, so the operator may believe that it takes part.
- `select_donor` avoids only the last failed donor, so two donors whose transfers stall can hide a third.
- Deferred images with two voters, with several sites, on slow disks and after a change of the roster; two routers; 25 million sessions.

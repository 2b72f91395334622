# Verification of commit 3e89a780

All on the real clock. Model testers who had written no product code wrote the record check and the checks of the releases.

## Record of clients' packets under faults

282 s on 16 cores, with 1.7% steal time and seed 106986712: kills, pauses, partitions, old and empty disks, pushes, three sites, tenants, and an upgrade with its rollback.

| Promise | Verdict | Samples |
|---|---|---|
| P1 | Held | 18,251,457 |
| P2 | Held | 526,515 |
| P3 | Held | 825,096 |
| P4 | Held | 151,230 |
| P5 | Held | 678,127 |
| P6 | Held | 12,598,397 |
| P7 | Held | 92,420 |
| P8 | Held | 11,868 |

Limit 1 excused 46,927 packets and limit 2 excused 19,538. 749 joins that were late after the table had been filled are not counted; the check was changed to list them apart after a first run.
A filter loaded 26.4 million sessions in 2.3 s beside 306,000 changes per second. Most promises of the manual's pages on filtering, rules and operations were not sampled.

On 7d647803, at a load average of 333, the same check had 41 late joins with several sites, a known issue. In that period a shedding filter once dropped 142 probes at 0.97 timeouts. That was not reproduced; the lead is that ticks do not wait for a worker's queue.
One run of an operator's commands had no primary for 40 s after kills and pauses. Its logs were lost, and 30 further runs with 3,589 faults did not repeat it.

## Releases

150,000 sessions, the rules and the history that each of 1fad856, 6a3d1eb and f719d86 had stored opened whole, after a clean stop and after a kill.
`seawall upgrade` from f719d86 and its rollback lost 0 of 18,022 probes under 40,000 packets per second, and the lab's upgrade and downgrade none under 300,000.

## Scripts of earlier bugs

| Cases | Passed | The rest |
|---|---|---|
| Found in f719d86 | 90 of 95 | `operator-8` is a known issue. `core-8` and `record-7` check a figure that the manual has corrected. `rules-7` and `rules-8` are invalid, because they parse a new warning as rules. |
| Found in 1fad856 and 6a3d1eb, first tier | 119 of 121 | `K3/filters-cut-off` fails [as before](known-cases.md), at `degraded` filters under limit 2. `review-3/long-absence` needs 8 idle minutes, and did not run; `AbsenceBeyondTheRangeOfTruncatedTicksRevivesNothing` covers it. |

The second set ran as adapted copies, where an interface has changed: confirmations of hazardous pushes, the timeout class of imports, rollbacks of pushes only, whole fragmented datagrams, and refused stops.
Two of its cases had no output beside the others and passed alone. `K9/corrupted-entries` was invalid in 5 of 8 runs, because a filter that reloads its table aborts an export; a copy that repeats the export passed 6 of 6.

## The cost of the fixes

`novagrid` passed 3 of 3 runs on both this commit and f719d86. A filter scrubs 6% more packets per CPU-second, and all processes use 6% less CPU time. A session's median propagation is 17.9 ms instead of 14.3, and a filter's peak memory 2.09 GB instead of 2.01.
On 0e8dee9a, a run with 485 s of steal time had late sessions in its ramp. With eed92f83, three quiet runs of `tail-latency` lost no packet, and had 20,867, 1 and 10,816 late sessions.

## Not shown

Neither sanitizer suite has [run whole](test-runs.md). `tail-latency` fails. `overload/*`, `three-sites` and 64 filters on separate machines did not run at full size, nor did `novagrid` under emulated stalls.
The last two groups of testers each found new bugs, which the known issues list.

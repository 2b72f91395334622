# The waits in a restart and an upgrade

## The question for separate machines
How long do the restart of a site, a cold tracker and a rolling upgrade take with 3 trackers and 16 filters, before and after these
changes? One machine cannot answer that: its loopback has no limit per donor, its nodes share one disk, and 19 loading nodes need
more than its cores. The smallest cluster with the site's 16 transfers over three links has 19 machines.

## Results
Trackers with 8 cores and one worker, filters with 3, no router and no flood, so no packet's verdict was checked. 27.7 million IPv4 sessions, in an image
of 423 MiB of which half is log. A restart is SIGKILL, without retained memory or page cache. Four VMs were replaced for their steal time, but it moved:
single VMs lost up to 41% in a run. Seconds from the start, every valid run:

| | Target | Before | After |
|---|---|---|---|
| Site, until the trackers are ready | | 6.6, 6.3, 7.3, 10.6, 6.0 | 5.2, 5.3, 5.4, 7.0, 4.8 |
| Site, until the last filter is | 13 | 12.8, 12.8 (one filter missing), 16.1, over 20, 14.5 | 11.7, 13.9, 15.3, 14.6, 11.2 |
| Filters per donor, in the first three runs and in all | | 8/5/3, 9/5/1, 9/4/3 | 6/5/5 |
| Cold tracker, 8 to 10 s down | 4 | 4.6, 4.4 and 4.3 if the log sufficed; else 10.6, 11.1 | 4.4 and 12.3 without the check of the speed; see below |
| Upgrade of 19 nodes, with stray packets at the filters | 40 | 63.3 | 50.2; 57.0 from f719d86. Both with the overlapped drain, since reverted. |

In the runs of 13.9 and 15.3 s the last filter had about 40% steal time, and the one before it took 12.1 and 11.1 s.
"After" was measured before the last two changes under "What failed". The final build ran three times while one tracker had 34 to 38% steal time:
the trackers took 13.5, 11.9 and 8.1 s, the site over 20 s, and that tracker, cold, over 12 s. So those runs confirm no target; the next section repeats them. Donors are not
rebalanced: the filters of the stalled tracker were the last.
Three further runs are void: the script restored the trackers' disks while a late filter of the previous run was still alive.

## The final build against f719d86
The same machine sizes and scripts, on fresh VMs. "New" is 0ff6d6f4, which has every change below except the overlapped drain.
One filter's VM was replaced before run 1 (30% steal time), and tracker-3's after run 2. Steal time then rose on other VMs, which were not replaced.
It also slowed the fill: runs 1 and 2 had 13.2 million sessions, and the others 23.5 million in an image of 359 MiB, so neither is comparable with the 27.7 million above.
Tracker-3 is the cold one. It is down for 10 s, joins continue for 7 s after its start, and in runs 3 to 8 it ends with 29 to 31 million sessions.
No packet's verdict was checked. Processors can differ between VMs by a factor of 2. Steal time is the mean over a whole run. Every run, in seconds:

| Run | Build | Trackers ready | Last filter ready (target 13) | Filters per donor | Cold tracker (target 4) | Its donor | Steal time of trackers 1, 2, 3 in % | Of the filters: median, highest |
|---|---|---|---|---|---|---|---|---|
| 1 | f719d86 | 8.7 | 14.1 | 5/10/1 | over 12 | 2 | 5, 3, 23 | 11, 21 |
| 2 | New | 5.5 | 11.7 | 6/5/5 | over 12 | 1 | 4, 6, 26 | 7, 23 |
| 3 | f719d86 | 7.0 | 19.2 | 0/2/14 | 13.6 | 1 | 12, 14, 18 | 12, 34 |
| 4 | New | 5.8 | 16.9 | 6/5/5 | 12.7 | 1 | 11, 27, 27 | 7, 28 |
| 5 | f719d86 | 6.7 | 12.9 | 6/5/5 | 8.9 | 1 | 7, 3, 5 | 5, 29 |
| 6 | New | 5.3 | 17.2 | 6/5/5 | 10.0 | 2 | 11, 29, 3 | 9, 45 |
| 7 | f719d86 | 6.6 | 15.7 | 10/0/6 | 13.2 | 2 | 11, 20, 4 | 7, 40 |
| 8 | New | 4.7 | 11.1 | 6/5/5 | 8.1 | 2 | 6, 10, 7 | 10, 22 |

Run 8 continued with an upgrade of the 19 nodes from the new build to itself, with stray packets at the filters: 64.8 s, against the target of 40. Its steal time includes that upgrade.

- The trackers are ready sooner in every pair.
- The site's restart shows no gain: the median of runs 3 to 8 is 16.9 s against 15.7 s. In runs 4 and 6 the last filters loaded from tracker-2, which had 27 and 29% steal time.
- The cold tracker misses its target in every run. Its median is 10.0 s against 13.2 s, but run 6 was slower than run 5, with 29% steal time at the donor against 7%.
- In runs 2 and 4 the cold tracker gave up its snapshot and read its image. In run 4 that happened after 1.3 s, the image took 3.4 s, and it then needed a second snapshot.
- The log never sufficed for f719d86, so these runs do not cover the case that took 4.3 to 4.6 s above. The new build's best time here is 8.1 s, so it may be slower in that case.

## Changes
| Change | Gain by itself |
|---|---|
| Filters take equally good donors in turn by id. While most load, the primary donates too, and they wait up to 400 ms for voters that are confirming their images. | From the trackers' `ready` to the last filter's: 6.2 to 8.9 s before; 5.7 to 7.6 s, without the stalled VM, after |
| A tracker without rules does not count loaded sessions as joins | A quarter of its loading thread's samples. A snapshot-only image took 2.0 s instead of 2.5 to 3.0, in one run each. |
| A voter [defers a large image](../docs/protocol.md#catch-up) and tries a snapshot | None if the log would have sufficed. Otherwise it saves the image's 3 to 6 s. |
| The next node's drain overlaps the settle time, if the cluster could spare both nodes | Up to 1 s per filter: 20.5 to 17.7 s for 7 nodes on one machine, in one run each. [Reverted](bugs/overlapped-drain-stops-an-upgrade.md). |

With deferred images, 6,000 seeds of the simulator and 1,000 with sites had no violation. State was lost within limit 3 in 574 of the 6,000, and in 603 without the deferral.

## What failed
| Attempt | Result |
|---|---|
| Deferring without a check of the snapshot's speed | 12.3 s in one run, 4.4 s in another. A donor whose worker has a backlog sends a partition every 2.4 ms, although seven cores were idle. A tracker with three spare cores no longer does, and a voter reads its image if the snapshot is that slow. |
| Judging that speed after 400 ms | All three transfers were given up in their slow start: 10.4, 10.4 and over 12 s. The sample now lasts 1 s. |
| `POSIX_FADV_WILLNEED` 16 MiB ahead in the image | The image took 3.6 to 5.8 s with it, and 3.9 s without. Merging is the limit: 140 ns per insert of the log. Reverted. |
| An empty table as one partition | Its snapshot took 10 ms instead of 0.3 to 1.2 s. Not kept: the earlier start makes `StandingBacklogUsesTheLinkAndWithdrawsNoFilter` fail. That test also fails without the change if its load begins 40, 77, 130 or 200 ms later, so a filter under a standing backlog can withdraw. |

## What stands in the way
| Wait | Why it stays |
|---|---|
| 1 s of drain while packets without a session arrive | A router moves its prefixes one by one. For a prefix with sparse sessions, a flood's packets are the only evidence that it has not moved. |
| 1 s of settle time before each restart | No earlier evidence shows that this process will not crash within that second. Watching only the first node of a role would weaken the default. |
| 0.4 s to stop, the supervisor's 0.5 s, and 0.2 s to start, on one machine | With the settle time that is 2.1 s per node, or 40 s. Less needs two nodes out at once. |
| 4 to 6 s for 16 tables | Five or six flows share each tracker's link. Only filters as donors would add links. |

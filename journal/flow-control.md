# Flow control by queueing delay

## Problem

The [first window](withdrawals.md#keeping-the-lease) took the whole time from sequencing to a filter's poll for a queue. It subtracted only a declared
site's round trip, but a site without a voter gets the log over three crossings. On any longer path the window fell to 8 KiB per round trip.

## Design

`DelayWindow` controls one path. The primary has one per filter, and obeys the smallest that is not spare. One window for all filters would
let a distant filter's delay hide a near one's queue.

- A report gives two bounds. The age of the newest delivered segment includes the wait for the poll, so it only lowers the base delay. The age of the oldest
  segment in flight excludes that wait, so only it proves a queue.
- A queue of 35 ms starts a drain. If data that was sent after the drain is still late, the base delay rises.
- A base delay that has risen is unconfirmed. At the next queue the window falls to 8 KiB until a probe is delivered, as in BBR's ProbeRTT.

## What failed

On the simulated clock of `FlowControlTest`, each row changing the one above:

| Variant | Result |
|---|---|
| A minimum over 500 ms, which confirmed the cause | Rejected on paper: a standing queue becomes the minimum, so an import would add 50 ms of queue per period |
| Drain, then probe; each report releases the window at once | 65,000 of 100,000 joins/s on a route of 57 ms. Large batches made the samples sparse, so each drain seemed to succeed. |
| A congested window is paced | That route is sustained. But stalls of 50 ms caused probes, and sessions were 442 ms late. |
| The base delay rises without a probe, which only confirms it later | 149 ms under those stalls. On a full link the base delay drifted from 15 to 80 ms, and filters withdrew. |
| A drain goes down to 3/4 of the bandwidth-delay product | No withdrawal, at 82% of the link. From idle, three sites without a voter were still 1 s behind after 2 s. |
| A congested window also grows by half after a round trip without delay, and one report lowers the rate by at most 20% | Those sites catch up in 1.5 s. Chosen. |

## Submissions

A tracker resent each refused submission after 10 ms. After a fault of 5 s that was 1 MB in the connection that also carries its polls, so the voters were not current
and the gate stayed closed.

| Option | Result |
|---|---|
| After a refusal, send one submission until one is accepted | It confirmed the cause. Rejected on paper: the first acceptance releases the whole megabyte again. |
| A connection of their own for polls | Rejected on paper: both share the link's queue |
| A `DelayWindow` on the connection, which replies acknowledge; resend once the primary reports an open gate | The rate returns. But a gate that flaps returns the whole queue each time: 2.5 times the useful bytes. |
| Also, the primary keeps inserts while its gate is closed, and a tracker asks about a nonce without sending the entries | Each insert is sent once. Chosen. |

The peak rate lasts 5 to 10 s, because ticks pause for 3 s after a member's failure, and the window would otherwise start again from 64 KiB.

## What remains

- From idle, the window starts at 64 KiB per round trip. A step to 300,000 joins/s is late by up to 220 ms at three sites, and by 630 ms if it comes with a voter's death.
- At 60 ms between sites the lease leaves 40 ms for a queue. Filters whose links are saturated there still leave `ready` briefly.
- Inserts are served in order. After a fault at 80% load the rate returns at once, but sessions stay late until the other 20% have cleared up to 3 s of backlog.

## Narrow paths

Milliseconds in which some filter was not `ready` on the simulated clock, from 1 to 6 s of an overload, as the mean of four loads from 120 to 300% of the link:

| Variant | 12,500 sessions/s, 5 ms per link | 25,000 | 25,000, 15 ms per link | 25,000, three sites |
|---|---|---|---|---|
| Before | 2,692 | 642 | 2,089 | 3,079 |
| On a narrow path, a minimum of 5 ms, growth by 1.2 and 25 ms of headroom | 1,635 | 386 | 0 | 453 |
| The same minimum, growth by 1.1, and the usual 40 ms of headroom. Chosen. | 0 | 0 | 1 | 795 |

- The smaller headroom probably avoided every queue, so that the congestion ended after 2 s and the window returned to 64 KiB.
- Scaling only the minimum failed `StandingBacklogUsesTheLinkAndWithdrawsNoFilter`: by its rate at 5 ms, and by a withdrawal at 10 ms.
- A path counts as saturated after two reports that show both a queue and progress, so that a stall at a low load does not slow the growth afterwards.
- Not built, because it changes fast paths too and needs a run at full size: limiting every saturated window to 70 ms, or else to the base delay and 25 ms, and keeping an upstream
  whose batches still arrive. In shorter runs at three sites, that took the time from 1,155 to 103 ms at 100,000 sessions/s.

# Dividing a limit by usage

## Problem

Filters divided the limits on weak traffic and on fragments by sampled demand. A share was a forecast, and each wrong forecast had its own
correction: peaks, flood peaks, reduced shares, early reports. Traffic below the limit still lost packets. At 16 filters a stream lost 14,283
when four other filters crashed, 19,533 when it moved at 95% of its limit, and 73,353 when streams used 84% of a limit of 5,000. All three
now lose none, at 2, 3, 8 and 16 filters.

## Options

The figures are the most that a flood passed in one second, in limits, on a simulated clock with reports delayed by 1 ms.

| Option | 16 filters | 64 | Result |
|---|---|---|---|
| The whole limit at each filter | 9 to 20 | | Modelled only |
| One local bucket whose rate falls with the site's debt | 1.93 | 2.37 | A falling rate forgave the debt, which gave a second burst. A pulse of 0.5 s got 2.8. |
| A bucket for the equal share, and one for borrowing | 1.53 | 1.75 | Chosen. What is borrowed before the reports arrive is repaid from the equal share. |

Usage cannot go stale, because the reports of a moving stream add up to the stream. All filters derive the same rate from the same debt,
which gives max-min fairness without computing it: demands of 0.1, 0.2, 0.5 and 3 get 0.1, 0.2, 0.344 and 0.356.

With a delay of 20 ms the figures were 1.93 and 3.46. Until a report arrives, a stream at one filter looks like a flood at all of them, so a lossless
move costs the number of filters times the delay: 1.3 limits at 64 filters and 20 ms. The rest was avoidable:

| Change, at 64 filters and 20 ms | Worst second |
|---|---|
| The site's debt keeps all that was borrowed, and the equal shares shrink until it is repaid. This replaced a separate charge for overflow. | 2.48 |
| A filter's own usage of the last 31 ms earns it no burst. Each had taken itself for the only user. | 2.04 |
| The equal share's burst counts as borrowed, and borrowing slows from a debt of 1/6 s instead of 1/5 s | 1.86, and 1.98 for the worst flood rate |

Three sites that are 30 ms apart get at most 1.45, because each filter hears of its own site's flood at once. A stream at 95% of the limit before the flood
adds to that second: 1.94 at three sites, and 2.8 where all are 20 ms apart. With a single burst, three filters lost 284 of 5,000 fragmented datagrams when
one was cut off, so small sites keep two.

## What failed

- **A flood at all filters oscillated** by 1 to 5% per second, because repaying drained the site's debt and borrowing resumed. Charging an
  eighth more during a flood did not end that. The debt now jumps to its maximum when borrowing ends, at the price of 0.7 s without borrowing.
- **Samples were too coarse at low limits.** One stands for 64 packets, a fifth of a second of an equal share of 5,000 among 16. Leaving them out of
  the borrowing bucket still lost 4,463 packets when all filters sampled in step. Such services are now counted exactly.
- **A site of one filter borrowed nothing,** so a stream would have met the full debt of its equal share when the last peer was removed.
- **A filter that restarted during a flood borrowed a new burst,** and exceeded a fragment limit of 100 by 3. Reports now carry the sender's debt.
- **An unconditional equal share** passed 6,256 packets per second against a bound of 6,050, apparently because most guaranteed sessions were at one filter.
  The equal shares now shrink with the site's debt.
- **Only lending the shares of silent filters** lost 12,000 packets with real processes when three of four crashed; with the trackers' list, none.

## A crash or a partition

Both are silence. A filter could compare its number of flows before and after, but an attacker can forge flows, and a site with one stream has
no sample. A `ready` filter believes the trackers' list of used filters, which follows a crash within about 0.1 s, and a silent filter on that list
keeps its share. Lending silent shares up to the borrower's own let half of the filters crash unnoticed, but gave a partition twice the limit. Freezing each
side at its last usage would need that usage for every limit and peer, and would leave the survivors of a crash less than their equal shares.

## Traffic between filters

Silence needs a heartbeat, so filters now report every 100 ms even when idle. Reports of usage share the interval of the sessions' reports,
1 ms per filter, where demand took 5 ms. A limit is listed only if its usage reaches an eighth of an equal share within a second, so
5 million packets per second and filter over 45,000 servers list nothing.

The message keeps the type and layout of the demand report. Earlier filters take any report as a sign of life and ignore its entries, so they
never lower a stream's share for a newer peer. Their demand for the last 0.1 s is charged as usage.

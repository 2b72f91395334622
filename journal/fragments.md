# Fragments: forward complete datagrams only

## Problem

A later fragment has no ports. Commit 6a3d1eb passed it by guessing, in nine tables, whether its datagram would complete. Each wrong
guess stays in the server's reassembly memory for 30 to 60 s, and Linux discards all fragments while about 1,680 wait there. With the
flood of `tests/interop/test_fragments.py`, a strong session lost its datagrams after 1,888 forged fragments, with 1,633 in that memory.

## Options

| Design | Why not |
|---|---|
| A buffer at each filter, and nothing else | Routers may hash first and later fragments differently. Such datagrams would never pass. |
| Relay incomplete fragments to an owner | A third filter's crash loses packets of sessions. A relayed fragment can be neither resent nor forwarded without risking a duplicate. Payloads would cross the TLS links. |
| The same, but strong addresses skip the owner | One attacker with a real session then fills the server's memory, on any router |
| Classify a datagram when it is complete | Filters would have to report every fragment of a flood, without admission's ranks to choose among them |
| **Classify the first fragment on arrival; exchange notices; each filter sends its own fragments** | Chosen |

Only the filters that hold a datagram take part, so a crash costs nothing beyond the packets at the crashed filter. Notices start only from
a first fragment that passed, so a flood of later ones causes none. A release names one fragment at one filter. A release for the whole
datagram would let an attacker add overlapping copies at other filters.

A filter of 6a3d1eb, or one that is cut off, reports nothing. So the others forward the fragments of addresses with sessions while a filter
in use is silent. The number of filters in use was no signal for that: it includes a crashed filter for 3 s, which is enough for a forged weak
session to fill the memory. The voters' set of used filters drops it within about 0.1 s.

## What failed

- Charging an `allow` rule's rate fragment by fragment passed 0 of 2,000 packets per second in a flood, because first fragments took every
  token. Each limit now decides once per datagram, and then takes all its tokens.
- The first buffer accepted every fragment. A flood then cost 1,570 to 2,490 ns per fragment in cache misses, enough to saturate a worker
  below the rate at which shedding starts. Budgets for new datagrams, which players with few incomplete ones do not need, reduced that to
  330 to 520 ns at 1 million fragments per second. A player's fragment costs 510 to 790 ns (`build/fragment_benchmark`, on a busy machine).

## Measurements

On the routed test site, with the kernel's own fragments of 2,000 to 65,000 bytes in IPv4 and IPv6, 800 datagrams each:

| Filters | Router | Forged fragments | Lost datagrams | Incomplete at the server | Time per datagram, with the test's own |
|---|---|---|---|---|---|
| All 6a3d1eb | Linux's hash | 1,888 | All from then on | 1,633 | |
| All new | Linux's hash | 3,200 | 0 | 0 | 0.7 ms |
| All new | Every second packet to another filter | 3,200 | 0 | 0 | 2.1 ms |
| One or two of three 6a3d1eb | The same | 0 | 0 | 0 | |


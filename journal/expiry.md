# Expiry

## Problem
A session may expire only after its idle timeout has passed with no packet anywhere in the cluster. Any one node may be
the only witness of a packet, clocks differ by 10% and step, and almost every packet must cost one read.

## Options
| Option | Result |
|---|---|
| An idle timer per node, as in pfsync | Rejected on paper: a node that does not see a flow expires it. This is the failure that the product exists to prevent. |
| A delete record per key, or asking all nodes before a delete | Rejected on paper: both race with tuple reuse and with snapshots, and still need a hold for dead nodes |
| **A cluster tick that waits for every member, with one horizon per class** | Chosen. Expiry is one record for any number of sessions. |

## Decisions in the implementation
- **One flush point.** Progress, leaving and the end of a resubmission all ask whether every hit before some instant is
  covered. Each submission carries the instant before which none of its hits can lie, and the minimum over those in flight
  answers all three. No set of owed keys is kept, so 25 million dirty entries need no memory.
- **A long flush is not a loss.** A node that resubmits its whole table cannot report progress within 3 s. Its polls carry
  a counter that grows with the flush, and the primary waits while it does.
- **Progress is sent at once.** Waiting for the next 20 ms poll would stretch a tick from 275 to as much as 295 ms. With a
  10% slow clock and a refresh of half a timeout, that comes to 1.97 timeouts against a promise of 2.
- **Horizons lag by 6 more ticks for one timeout after any loss.** A lost node still trusts its membership for a second,
  with a stale tick. A full hold covers those hits, but one that is lifted early would not. Delaying the next tick by a
  second was the alternative; it needs a timer that survives a view change.

## The length of an extension
Refreshes are most of the log, and their rate is inversely proportional to the extension. A session lasts up to an extension plus a
timeout, both in ticks, and a tick of nominally 250 ms takes 275 ms, or 306 ms on clocks that are 10% slow.

| Extension, in timeouts | Refreshes of a busy session | Longest life at 120 s: exact clocks; slow ones (bound: 242 s) |
|---|---|---|
| 0.3 to 0.5 | 1 | 199 s; 221 s, plus 720 round trips |
| **0.57 to 0.63** | 0.67 | 216 s; 240 s |
| 0.65 to 0.85 | 0.53 | **245 s; 272 s** |

These figures are computed. The last row had been measured as within the bound, but with a timeout of 12 s, where the bound's 2 s hide
the excess. Each tick also used to include a round trip to the primary, so that links of 60 ms broke the bound even in the first row. A
member now counts a tick from the end of the previous one, with a credit of at most 100 ms. A run of ticks loses that credit only once.

Longer intervals need nodes to report the time of a session's last packet just before its expiry, instead of reporting the first
packet after `active_until`. That costs a write per session and period on every node, and a new kind of refresh; it was not built.

## What failed
- A `ready` filter that has lost its router is no evidence that the router avoids the lost, `degraded` filters. The
  simulator expired sessions early in 31 of 3,000 seeds. A node now counts as ready throughout a tick only if its BFD
  sessions were up.
- After a recovery, the new primary gave a long-dead member another 3 s before it started the hold, so expiry was late in
  42 of 3,000 seeds. A member that has already been silent for 3 s now gets 500 ms.
- Entries store 22 bits of a tick, so a held horizon can trail by 54 hours at most. The first version let sessions expire
  there. Stopping the tick instead would never end, because holds are counted in ticks. Nodes now refresh any session that
  a hold has kept for 45 hours.
- A node that was lost twice while the table was nearly full stayed out until the hold ended. A hold lasts as long as the
  longest timeout, so a restart of the whole site left two of three healthy filters out for what would have been a day. The
  node now joins once it has stayed up for 5 s, doubled for each further loss.

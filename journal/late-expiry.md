# Expiry after a slow return

## Problem

P5 bounds a session's expiry by twice its timeout plus 2 s from the last fault, which first meant from a process's restart or a link's repair. An extension and a timeout take up to 1.99 timeouts on slow clocks, so a return that
takes over about a second can exceed the bound. The session then stays for at most the duration of that return. There are four causes.

| Cause | Shown by | State |
|---|---|---|
| The hold for a site restarted while its nodes loaded | 5 of 4,000 seeds with sites | Fixed |
| A returning node reports an old hit, and the refresh counts from the report | 2 of those 4,000. After the fix, 3 of 10,000 other seeds expired late, each after a slow return. | Fixed for returns of up to three quarters of a timeout |
| Ticks stand still until a second voter has loaded; after a power loss the hold also waits for the filters | `SessionExpiresWithinItsBoundAfterASlowRecovery` and `…AfterASlowRestartOfTheSite` (seed 427854), both expected to fail | Open for loads of up to twice the timeout plus 2 s. No design avoids it for longer ones, so P5 now counts from the load. |
| All filters of a site are on probation, and the first to join announces it while another is lost, which restarts the hold | `…AfterAProbationOfASite` (seed 3604386 with sites) and `…AfterAProbationOfAllFiltersOfASite` | [Fixed](bugs/probation-of-a-returning-site.md) |

## No bound can count from a restart

Let T be the idle timeout. All nodes lose power, restart at time 0, and take L > 2T + 2 s to read their disks. Nothing bounds L, and no protocol shortens it.

1. By P2, no filter gets a packet before L.
2. Take two runs with the same session on disk. In one its player has left. In the other the player keeps sending, and the server is silent because nothing reaches it.
   Every node has the same inputs in both until L, so it decides the same.
3. The bound from the restart demands that the session has expired by L in the first run. So it has in the second too.
4. That holds for every session, so the site returns with an empty table and disconnects all its players. Limit 3 promises that a power loss costs only the last second's sessions.

A recovery with running filters has a shorter argument, which rests on the manual and not on the inputs. It promises that nothing expires without two voters that have loaded the table,
and the second voter's load can exceed any bound. A protocol in which a voter without a table commits would be free of that rule.

Both arguments exclude a bound that is independent of L. They do not show that a load of between T and 2T, as in the tests, could not be hidden; the designs for that are below.
That late expiry is still a bug, so two expected failures keep the bound that counts from the restart.
So P5 now says that a fault lasts until two voters and a filter have loaded the table. That is weaker than before by exactly that load. The mutant `hold-length` shows that a later expiry still fails.

Neither argument covers the return of a site, because the others keep two voters and a filter. P5 is unchanged there.

## The return of a site

A site's hold now counts from when the primary first heard the newest process, once every node has reported. Earlier processes had ended by then,
and the running ones have reported all that they saw. The other sites serve the players meanwhile.

That was wrong for a process that had been lost: it has no entry for a session that began during the cut, and so reports none of its packets. A
[record check](record-check-7e67627.md) found such a session expired 2.7 s after its last packet, with a timeout of 3 s. For such a process the hold now ends as if it had reported
a hit of every session at its return. A whole hold from the return is 4 ticks longer, and made seed 3501599 late.

A lost node's first report gets no extension. The extension only saves refreshes, so the hit is covered as before and no session can expire earlier than P5 allows. The session then
lasts for a timeout and 3 ticks from the report, instead of 1.6 timeouts and 2 ticks. Seeds 3500213, 3601934 and 3605397 pass with it. A session that only the returning node
keeps alive costs one more refresh. Voters that a recovery joins are exempt unless they were lost, or a long outage would refresh the whole table twice.

Dropping the hits that are over a timeout old was rejected on paper: a hit just under that age is as late as before.

The probation could end when a site has no `ready` filter, as it does when half of all filters are out. A whole site in a crash loop would then keep a full table from ever expiring.
Leaving the tick of the announcement to the site's hold would let that hold, which yields, be the only one of an announced site with a dead router.

## Designs for longer loads

These were worked out and not built. Each adds a way to expire a session early, which disconnects a player, to remove a delay that only occupies a slot.

| Design | Obstacle |
|---|---|
| The same credit for the replicated hold | While a whole site restarts, players' packets reach no node, or take the router's backup route. A long restart would then expire every quiet session at the first tick. |
| The recovery appends the missed ticks to `StartView`, from durations in the fence's answers | The stall comes after that batch, while the backup loads. A second recovery would also count the same time twice. |
| The primary appends the missed ticks after the commit | The nodes are current by then, and have cleared dirty bits against the old tick. |
| Each node keeps marking all hits until it has worked off its own missed ticks, and the horizons stand still during those | Sound on paper, and the one to build. It needs a flag in every report, a hold for each non-member, and a rule for the time in which no node of a role served. |
| A refresh carries the age of its hit | A new entry format, and a stamp that no longer depends only on the key and the tick |

# A filter that is behind, when all evidence is late

## Problem

A filter withdrew only for a replacement that answered within 100 ms, or on a router's answer to its query. With 50,000 bytes/s on each of its links
and 10,000 joins/s, one lacked 95,887 sessions and stayed in use. It changed its upstream 97 times, so every connection had a queue of batches and every reply was late.
No router answers queries on loopback, nor one whose firewall drops them.

## Options

| Option | Result |
|---|---|
| Accept any reply for 3 s plus its round trip (the tester's patch) | Not built. A paused filter reads the queued replies of filters that have died since, and would withdraw the last filter for seconds. |
| Voters report the filters' `last_insert` | Not built. Their replies are as late as the others. |
| Test the query path while healthy | Not built. It sends queries through every router all the time, and says nothing where there is no path. |
| Late replies start the queries, and decide only if a poll from 250 ms later is answered too and no router has answered | Chosen. By itself it passed the case, with 95 changes of upstream. |

The chosen rule needs no test of the path: the other filter was alive while the queries went unanswered, so the router does not forward them.
An answer from a router, or a timely voter, always overrides late replies. Otherwise the newest reply about each filter counts.

## Changes of upstream

| Variant | Result |
|---|---|
| Stop after three changes that made progress | No effect: a connection with a queue delivers duplicates, which reset the count. 95 changes. |
| Stop while two connections have had a queue within 2 s | 27 changes. When the record expired, the filter put 5 s of log on all three voters' connections within 0.5 s. |
| Double the interval, use only trackers, keep one voter free | Ready filters at the limit of their links lost their lease, because it also applied to them |
| The same, only while the node is not current | Passed the unit tests, but failed the real case twice, with 40 changes: a slow link delivers in bursts over 400 ms apart, which ended the backoff |
| A node that has withdrawn waits 3 s for the next burst | Chosen. 8 and 9 changes, and no loss. |

## Cost

Without a query path, a filter that has withdrawn and hears no voter in time learns of its replacements' failure one round trip of its own links late.
Before, it had stayed in use and dropped only the sessions that it lacked.

## What remains

A filter whose replies hide its lag, because they wait behind the batches that they name, withdraws only if it has heard of a `ready` filter.
A filter that hears no node, and whose router forwards no query, returns after 0.5 s.

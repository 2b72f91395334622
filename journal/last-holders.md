# Sessions that only a returning node holds

## A resumed holder's links

A paused filter may resume as the only holder of some sessions. Its links have timed out by then, and the other filters drop those
sessions until new ones exist. Earlier work had ordered the key exchanges, and took their cost of about 5 ms as given.

That cost came from the system's OpenSSL configuration, which preferred P-384: 3.8 ms of CPU time on each side, against 0.3 ms with X25519.
Peer links now state their own preference, and still accept the other groups. Keeping old connections beside new ones, or resuming TLS
sessions, was not built: neither helps with a peer that has restarted, and resumption with forward secrecy repeats the key exchange.

The table has three alternating runs with 16 filters on 3 cores of a loaded machine. 15 filters were stopped while 50 sessions were imported. The
holder was then stopped for 10 s, the voters were killed and all TCP connections reset. The filters' status was read in turn after SIGCONT, which itself takes about 50 ms.

| Group | Until the last filter had the sessions | The holder's `peer-live` thread: CPU, and waiting for a core |
|---|---|---|
| P-384 | 508, 459, 504 ms | 151 to 161 ms, 296 to 320 ms |
| X25519 | 168, 171, 160 ms | 29 to 31 ms, 91 to 96 ms |

Without the reset, the links outlasted the pause, and both took 160 to 235 ms.

## Extra sessions

A filter fetched a holder's extra sessions with one round trip and one scan per partition, so 50 sessions took as long as a million.
The table already counted each partition's unreplicated entries for its checksum. A part now covers as many partitions as 128 KiB or 2 ms allow, and skips
those with a count of 0. The holder keeps the slots that it has found, so further filters cost it no scan. The count and the slots' own bits show
whether that list still holds, so no other operation of the table maintains it.

## The date of a hit

A node that is no member dates its hits, so that it restores only the sessions that had a packet within their timeout. The replication thread
did that, when it noticed them. After a pause it therefore dated the hits of the last second, and those of an unfinished batch, at the end of the
pause, and an expired session returned (seed 16098). Now each batch carries the second at which its worker took it. That removed the periods and their list.

## Expiry after a slow recovery

No tick passes while only one voter has the table, and a load can outlast any bound. Ticks that catch up afterwards would keep P5's bound for loads
of up to about two timeouts instead of one. But every member would have to mark all hits until the last such tick, and an error there expires live sessions.
With a timeout of 120 s and a load of seconds, the case does not arise. The promise now says that the fault lasts until the load has ended.

## A backoff that never ended

A node in a withdrawal backoff is not `ready`, so it has no grace period for a swap of the rules, and each activation restarted its wait. With rule
changes more frequent than the wait, it never returned (seed 320197). The simulator had missed it, because its own timeout started again after a backoff.
It is now only suspended, for 36 s in all.

## Two livelocks of catch-up

| Seed | Livelock | Rule |
|---|---|---|
| 340196 | Before a recovery view's first commit, its only backup followed a filter onto the abandoned branch, and reloaded each time | A voter takes a batch of an earlier view only from its primary, or from a node that has applied the view |
| 361303 | A filter that needed a snapshot asked a slow voter for the log first, and left it for a faster filter before the refusal arrived | It tries the voters for 100 ms |

# transfers-1: after one stall, a snapshot over a slow link is sent several times

**Found by:** a model tester (transfers), in the [record check](../record-check-f0971ee.md).

**Symptom:** One tracker is left, and a filter loads 1 million sessions from it over 20 Mbit/s. The table has the time from the fault's end until the filter is
verified, and all bytes sent to it. Each cell is one run. The filter takes no traffic meanwhile; no session is lost.

| Fault | Release 0.1.0 | f0971ee | 49ba945 |
|---|---|---|---|
| None | 7.0 s, 17 MB | 7.0 s, 17 MB | 7.0 s, 17 MB |
| The donor is paused for 1 s | 8.3 s, 21 MB | 23.4 s, 58 MB | 24.1 s, 60 MB |
| The link is cut for 1 s | 8.9 s, 21 MB | 30.2 s, 68 MB | 27.6 s, 67 MB |
| The donor's `peer-bulk` thread stops for 1 s | 15.9 s, 40 MB | 24.9 s, 62 MB | 11.3 s, 29 MB |

On f0971ee, the cut cost 1.1 to 1.9 tables at 50 to 100 Mbit/s, and 1.5 with three donors at 20 Mbit/s. Fifteen filters that loaded over 1 Gbit/s
received 1.3 tables each after a pause of 2 s.

**Cause:** After 400 ms without a new part, the loader requests its whole window again, and the donor also sends the parts that are still in its queue. If these
copies take over 400 ms to arrive, they delay the next window and cause its repetition too. Release 0.1.0 left that cycle by starting a new transfer,
which [4d3ec45](disks-2-snapshots-restart-after-a-stall.md) no longer does. The fix of [seeds-5](seeds-5-snapshot-requests-accumulate-in-a-stall.md) does not apply, because the donor answers polls.

**Fix:** Every part of the transfer restarts the loader's request timer, even one that it discards. That includes the parts behind a lost one, which started the same cycle.

| Fault | With the fix, three runs each |
|---|---|
| None | 6.9 to 7.0 s, 17 MB |
| The donor is paused for 1 s | 7.5 to 8.3 s, 20 to 21 MB |
| The link is cut for 1 s | 10.9 to 12.7 s, 25 MB |
| The donor's `peer-bulk` thread stops for 1 s | 7.6 to 8.2 s, 20 to 21 MB |

In one run each of 5c01463, which lacks the fix, the cut cost 27.9 s and 67 MB, but the pause did not start the cycle (6.3 s, 17 MB).

**Cost:** A lost part is requested again 400 ms after the rest of its window has arrived, instead of 400 ms after its predecessor.

**Still open:** While a donor answers polls but no part arrives, the loader repeats its window every 400 ms. The donor queues these copies, up to about 8 MiB per receiver, and sends them after the stall.
`KnownSnapshotIssues.DelayedPartsAreNotSentAgain` shows this and is expected to fail.

**Tests:** `SnapshotTimeoutTest.DuplicatePartsOnASlowLinkCauseNoFurtherDuplicates` and `LostPartsOnASlowLinkAreRequestedAgainOnce`. Without the fix, the first sends 3.9 times
its limit of bytes, and the second has no table after 60 s.

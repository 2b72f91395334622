# transfers-1: after one stall, a snapshot over a slow link is sent several times (open)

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

**Not fixed:** No fix has been tried. A duplicate part could restart the loader's request timer, and the donor could ignore a repeated request while its queue is not empty.

**Test:** `KnownSnapshotIssues.DelayedPartsAreNotSentAgain` is expected to fail. It shows the copies but not the cycle, because the tests' network has no rate limit.
That network also reports no queued bytes, which a fix at the donor would need.

# A filter that restarted just after a tracker dropped active flows

**Found by:** a model tester, on commit f719d86.

**Symptom:** With a full weak quota and a spent budget, 3 to 17 of 100 flows stayed dropped.

**Cause:** Only the tracker told a returning filter of its active flows, and it had forgotten them. Dropped packets cannot prove a flow again.

**Fix:** Each filter keeps the trackers' hints for their lifetime, in a third `HandoverLog`, and sends them to a returning filter. It does not keep those from other filters, so restarts cannot renew a hint for ever.

**Test:** `FilterSoftState.PassesTheTrackersActiveFlowsToAReturningFilterWhileTheyLast`.

**Cost:** A return transfers up to 1,000,000 more hints, or 250,000 beside busy workers. Every filter keeps the same ones, so with 16 filters that covers about 20,000 active flows, or 5,000.
A hint can last 15 s longer at the returning filter.

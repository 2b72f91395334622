# commands-1, -3, -4 and -5: the history named causes that had ended, and omitted others

**Found by:** a model tester (commands).

| Bug | Symptom | Cause |
|---|---|---|
| commands-1 | A block that ended while one tracker was down applied "until now" | That tracker recorded no end, and the others omitted the block for the period |
| commands-3 | An active block was missing | Its only event had been deleted with its segment |
| commands-4 | A `block` rule applied after the push that removed it | A tracker that missed the push ended the set at the next one that it had stored |
| commands-5 | A server's mode was missing beside frequent edits | The stored sets omit most edits |

**Fix:** Trackers record servers' modes as events, like timed blocks. The first block of each segment, and the first rule set of each process, has an
event that lists all of both, so no later event depends on an earlier one. If the trackers disagree about a cause, the command asks again without the
period, merges the replies, and applies the period afterwards.

**Cost:** One list per segment, and a second query after a disagreement. The files' format is unchanged; release 0.1.0 shows the list as a site event.
If no tracker that saw a change answers, a cause ends when the first one learnt of it, and the command warns of the gap.

**Test:** `tests/system/test_history_causes.py`.

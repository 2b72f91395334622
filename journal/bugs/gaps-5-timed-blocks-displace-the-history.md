# gaps-5: many timed blocks displace a small history

**Found by:** a model tester (gaps).

**Symptom:** With 1,000 timed blocks and `history_mebibytes = 4`, the history kept 132,000 starts instead of 261,000. The size limit holds. By calculation,
the loss is under 1% at the default size.

**Cause:** Since the fix of [commands-3](commands-1-wrong-causes-in-the-history.md), each of up to 32 segments lists every timed block, at about 200 bytes each.

**Still open.** These options were considered, and none was built:

| Option | Drawback |
|---|---|
| Remove the lists | commands-3 returns, which is a wrong answer at the default size |
| List only in some segments | The segments before the oldest list would omit active blocks |
| Use fewer, larger segments | More than 1/32 is deleted at once, and the worst case still loses about 40% |
| Compress the list, or store an unchanged one once in its own file | It needs a new format version |
| List rarely, and infer earlier blocks from the next list and the end events | A tracker that crashes before its next list omits the blocks that ended during its downtime |

**Test:** `test_timed_blocks_do_not_displace_the_sessions_of_a_small_history`, which is expected to fail.

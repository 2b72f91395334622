# skips-3: `up` exits with 0 after it has killed a node

**Found by:** a model tester (skips). Release 0.1.0 has it too.

**Symptom:** A voter's `disk-image` thread hangs, and `up` gets SIGINT. It kills the voter after 15 s, prints that, and exits with 0, although the voter has not finished its image.

**Cause:** `has_failed_stop` is set only for a process that exits by itself.

**Fix:** A node that `up` kills during its stop counts as a failed stop, so `up` exits with 1.

**Test:** `test_up_exits_with_1_after_it_kills_a_hung_node`.

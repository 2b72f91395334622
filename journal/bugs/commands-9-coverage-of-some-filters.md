# `coverage --filter` called enforcing safe

**Found by:** a model tester (commands), as a lead.

**Symptom:** `seawall coverage --filter NAME` exited with 0 from one filter's flows. While a filter was missing, the exit code was 1,
but a prefix's row could still say `yes`.

**Cause:** Only a filter that was asked and failed counted as missing, and only for the overall answer.

**Fix:** Without the flows of every filter, a row is `no` or `unknown`, and the exit code is 1.

**Cost:** None.

**Test:** `test_coverage_of_some_filters_is_never_safe` in `tests/system/test_filter.py`.

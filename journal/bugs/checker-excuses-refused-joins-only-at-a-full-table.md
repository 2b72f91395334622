# The independent check excuses refused joins only at a full table (open)

**Found by:** a model tester (checkt-3). The bug is in the checker.

**Symptom:** `tests/independent/run --tenants --duration 40` with seed 1 fails `p1-join-deadline`, `p7-strong-join-beside-weak` and `p4-delayed-join-completes` in `fill_table`, without steal time.
7d647803 fails the first and the last too.

**Cause:** The joins are refused while the table is 98% to 99.9% full, which docs/promises.md permits above 90%. `get_full_count` in `tests/independent/record.py` returns `max_sessions - 100`.

**State:** Open. With 90% in a copy of the checker, five records had no violation of P1 or P7.

**Test:** None in the suite.

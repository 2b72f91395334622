# `tunnels` succeeded and left a broken diversion

**Found by:** a model tester (probes).

**Symptom:** `divert` without `create`, after an edit of `routing_table` or with a first IPv6 prefix, let traffic bypass the filters. On a router
that enables forwarding per interface, all diverted IPv4 was lost.

**Cause:** Only `create` filled the table, and a look-up in an empty one falls through to the main table. `filters` inherited `forwarding=0`.

**Fix:** `divert` fills the table before it adds rules, and `create` enables forwarding on `filters`.

**Cost:** `divert` before the first `create` now drops the diverted traffic, as while `filters` is down, instead of passing it.

**Test:** `test_divert_without_create_bypasses_no_filter_after_an_edit` and `test_filter_output_reaches_the_servers[forwarding_per_interface]` in
`tests/interop/test_router_faults.py`.

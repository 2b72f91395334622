# exports-4: the monitor port shows the address of a blocked client

**Found by:** a model tester (exports).

**Symptom:** After `rules block ADDRESS --for 1h`, that address is in each filter's `/metrics` and `/v1/status`, and in every node's `/v1/site`. These need no token, and the
manual promises that they show no client address. Release 0.1.0 has no timed blocks; they came with a271927.

**Cause:** `make_block_name` names the rule `timed-block-ADDRESS`, and the filter labels its counter `rule_matches` with each rule's name.

**Fix:** `/metrics`, `/v1/status` and `/v1/site` of the monitor port omit `rule_matches` of timed blocks. The admin API still reports them, and `dropped` counts their packets.
One sum for all blocks would fall at each expiry, which Prometheus takes for a reset.

**Test:** `test_the_monitor_port_shows_no_address_of_a_blocked_client`.

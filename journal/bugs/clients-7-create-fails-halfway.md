# `tunnels create` failed beside an `ingress` qdisc, and without IPv6

**Found by:** a model tester (clients and connectors).

**Symptom:** `create` printed an error and left no mirror if the servers' interface had an `ingress` qdisc without filters, or if
`disable_ipv6` was 1.

**Cause:** A `clsact` qdisc cannot replace an `ingress` one. The tunnel got its IPv6 address unconditionally.

**Fix:** Beside an `ingress` qdisc, nftables makes the copies, as it does beside other `tc` filters. Where IPv6 is disabled, the script
enables it on its own device if it protects an IPv6 prefix, and otherwise skips the IPv6 address and routes.

**Cost:** The nftables mirror needs Linux 5.16.

**Test:** `test_a_client_gets_a_session_beside_an_empty_ingress_qdisc` and `test_create_works_where_new_devices_have_no_ipv6` in
`tests/interop/test_router_script.py`.

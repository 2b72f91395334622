# lobbies-3: with `rp_filter=1`, `create` drops all IPv4 replies if an `iif` rule selects the servers' route

**Found by:** a model tester (lobbies). It came with the fix of [connectors-1](connectors-1-strict-rp-filter.md). With release 0.1.0 the replies
pass after `create`; that bug dropped them only after `divert`.

**Symptom:** The route to the servers is only in table 50, which `ip rule add iif uplink lookup 50` selects. Before `create`, 20 of 20 datagrams from
a server reached the Internet, and afterwards none, although nothing was diverted. With `rp_filter=2`, all did.

**Cause:** The kernel's reverse look-up has the packet's output interface as its `iif`. That of the nftables rule in `prerouting` does not, so it
ignores the operator's rule along with the diversion.

**Fix:** The check runs in the `forward` and `input` hooks, where the `fib` expression has the same `iif` as the kernel's look-up. Like the kernel, it uses
the packet's mark if `src_valid_mark` is set, and skips IPsec packets (untested). It exempts the packets whose reverse look-up matches a diversion rule,
either one that the kernel has or one that `divert` would add. `divert` updates the exemptions before it adds rules.

**Rejected, from the kernel's source:** keeping the kernel's check. `__fib_validate_source` builds the same key for a reply as `ip_route_input_slow` does
for the inbound packet, except for the mark. Marking inbound packets bypasses the filters once that mark is flushed or overwritten. Marking replies drops
them in the same cases, and changes which of the operator's `fwmark` rules match.

**Cost:** A strict `rp_filter` needs Linux 5.19 (kernel commit be8be04e5ddb); no older kernel was tested. Toward the uplink, a host on the servers' or the
nodes' link can use a protected source that belongs to another link. Foreign sources are still dropped.

**Test:** `test_create_keeps_replies_if_an_iif_rule_selects_the_server_route` and `test_create_keeps_traffic_of_an_unprotected_source_with_a_policy_route`.

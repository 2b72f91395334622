# lobbies-3: with `rp_filter=1`, `create` drops all IPv4 replies if an `iif` rule selects the servers' route (open)

**Found by:** a model tester (lobbies). It came with the fix of [connectors-1](connectors-1-strict-rp-filter.md). With release 0.1.0 the replies
pass after `create`; that bug dropped them only after `divert`.

**Symptom:** The route to the servers is only in table 50, which `ip rule add iif uplink lookup 50` selects. Before `create`, 20 of 20 datagrams from
a server reached the Internet, and afterwards none, although nothing was diverted. With `rp_filter=2`, all did.

**Cause:** The kernel's reverse look-up has the packet's output interface as its `iif`. That of the nftables rule in `prerouting` does not, so it
ignores the operator's rule along with the diversion.

**Proposed fix:** Keep the kernel's check, and exempt only its look-up from the diversion, by a packet mark and `src_valid_mark`. This is untested,
and the mark would have to survive `nft flush ruleset`.

**Test:** `test_create_keeps_replies_if_an_iif_rule_selects_the_server_route` is expected to fail.

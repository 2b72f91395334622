# tunnels-1: `tunnels create` turned `rp_filter` on, and the servers' replies were lost

**Found by:** a model tester (tunnels). A regression of bd216c4.

**Symptom:** On a router with `rp_filter=0`, every IPv4 reply was lost if the servers' interface had no IPv4 address. Without a default route, so were
replies from an address that the router had no route to.

**Cause:** The script always set loose mode on that interface. Without an address, the kernel requires the reverse path to use the same device, and the
diversion leads to `filters`.

**Fix:** The script leaves `rp_filter` off where it is off.

**Cost:** An operator who turns it on later must run `create` again.

**Test:** Both cases of `test_replies_pass_a_router_without_rp_filter` failed before the fix.

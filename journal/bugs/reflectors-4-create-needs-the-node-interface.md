# reflectors-4: `create` fails while `node_interface` does not exist

**Found by:** a model tester (reflectors). It is a regression of 33d11ba, the fix of [sockets-2](sockets-2-strict-check-on-the-node-link.md).
Release 0.1.0 does not have it.

**Symptom:** `create` runs before the nodes' interface exists, as it may at boot with a bond or VLAN. With any `rp_filter`, it exits before it starts the
mirror or gives the tunnel its address. A later `divert` fails too, with "Nexthop has invalid gateway". Before 33d11ba both succeeded.

**Cause:** `allow_server_replies` reads that interface's `rp_filter`, and the failure of `sysctl` ends the script.

**Fix:** A missing interface keeps whatever check it had, and `create` continues.

**Test:** `test_create_accepts_a_missing_node_interface`.

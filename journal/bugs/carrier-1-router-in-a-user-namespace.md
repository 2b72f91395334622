# `tunnels create` failed in an unprivileged container

**Found by:** a model tester (carrier).

**Symptom:** `create` and `divert` exited with `Operation not permitted` if a user namespace owned the router's network. Release 0.1.0 worked there.

**Cause:** Commit 7e38932 rewrote the source of probes, to test carrier and to mark them as verified. The kernel refuses such nftables rules there.

**Fix:** The macvlan device, the rewriting and the filters' ranking of routers are withdrawn. Together they caused carrier-1 to carrier-6, mostly
without a fault, while each bug that they fixed needs a router fault. The probes are again those of [clients-2](clients-2-next-hop-without-bird.md), which never
move output off a `next_hop` that answers BFD. The fixes of loops-1 to loops-3 remain.

**Cost:** Three bugs are open again: [router-4](router-4-next-hop-cannot-forward.md), the remainder of clients-2, and
[probes-3](probes-3-server-link-without-carrier.md). Their tests are marked as expected to fail.

**Test:** `test_create_and_divert_succeed_in_a_user_namespace` in `tests/interop/test_router_side_effects.py`.

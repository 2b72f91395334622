# The tunnels' guard conflicts with the operator's qdiscs and filters

**Found by:** a model tester, at f700e313. A regression of 4a775f43.

**Promise:** docs/router.md: the script coexists with the router's own `tc` filters, and `create` is to be run after adding one.

**Symptoms,** each in at least 2 runs, and none with the script of 503db637:

- After `tunnels create`, `tc qdisc add dev UPLINK ingress` and its `replace` form fail, because the uplink now has a `clsact` qdisc.
- With an own filter at priority 2, the guard takes priority 1. An own `u32` filter at priority 1 is then refused.
- An own `bpf` filter at the guard's priority is accepted, and the next `divert` deletes it without a message.

**Cause:** `guard_tunnels` adds `clsact` and takes the priority before the first filter. `delete_tunnel_guards` deletes the whole priority.
With `protocol ip handle $tunnel_guard_handle bpf` in that command, the own filter stayed.

**Fix:** The script deletes only its own filter: `test_the_tunnel_guard_keeps_an_own_filter_of_its_priority`.

**Still open:** A later `ingress` qdisc on an uplink is refused. One that precedes `create` works. `test_an_uplink_accepts_an_ingress_qdisc_after_create` is expected to fail.
An interface has one slot for `ingress` and `clsact`, and a `tc` guard needs it.

| Option | Why not |
|---|---|
| The guard in an `ingress` qdisc | Tried: `tc qdisc add … ingress` still fails, and `tc qdisc replace … clsact`, which a mirror of the uplink needs, then fails too |
| The guard only where a qdisc exists | It reopens [the tunnels after a firewall reload](tunnel-guard-after-a-firewall-reload.md) on most routers |
| A `tcx` program, which needs no qdisc | Not tried. It needs Linux 6.6, and an eBPF program with a loader instead of the script's classic BPF. |

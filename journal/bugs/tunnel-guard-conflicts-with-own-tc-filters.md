# The tunnels' guard conflicts with the operator's qdiscs and filters

**Found by:** a model tester, at f700e313. A regression of 4a775f43.

**Promise:** docs/router.md: the script coexists with the router's own `tc` filters, and `create` is to be run after adding one.

**Symptoms,** each in at least 2 runs, and none with the script of 503db637:

- After `tunnels create`, `tc qdisc add dev UPLINK ingress` and its `replace` form fail, because the uplink now has a `clsact` qdisc.
- With an own filter at priority 2, the guard takes priority 1. An own `u32` filter at priority 1 is then refused.
- An own `bpf` filter at the guard's priority is accepted, and the next `divert` deletes it without a message.

**Cause:** `guard_tunnels` adds `clsact` and takes the priority before the first filter. `delete_tunnel_guards` deletes the whole priority.
With `protocol ip handle $tunnel_guard_handle bpf` in that command, the own filter stayed.

**Fix:** The script deletes only its own filter, and that case passes; the suite has no test of it. A later `ingress` qdisc on an uplink is still refused, which is an upgrade step in the changelog.

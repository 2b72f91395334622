# A drain succeeded although the router had not moved

**Found by:** a model tester (connectors).

**Symptom:** After BIRD was killed its routes stayed. `seawall upgrade` exited with 0, and all 60 sessions lost packets while
their filter restarted.

**Cause:** The drain saw that packets of sessions still arrived after 5 s, but only logged it.

**Fix:** A filter now refuses the drain and returns to service. After SIGTERM it stays withdrawn, forwards, and stops once no
such packet has arrived for 2 s; returning between attempts would make the working routers flap. Bypassed packets count too,
because a bypass hides which are sessions. A filter of 0.1.0 still reports success, so after a drain that took 5 s the
command compares its counter. Trackers keep the limit of 5 s: a static mirror never moves, and they receive only copies.

**Test:** `test_a_filter_stays_while_a_router_keeps_sending_sessions` in `tests/system/test_node_lifecycle.py`.

**Cost:** A filter behind a static route stops only after the route is changed, or with `drain --force` or SIGINT.

**A second cause:** Sessions that together left a gap of 250 ms in the first 5 s passed for moved. Silence is the only evidence
about a router without a BFD session, so a filter that has such a router now needs 5 s without a packet of a session. A drain
therefore takes 5 s while a router is off. Test: `test_a_filter_stays_while_a_router_sends_a_sparse_session`.

**Limit:** No wait short of the idle timeout, which can be hours, tells a moved router from one whose sessions are all
silent. Refusing every such drain would break the sites with static routes. A router that confirms the withdrawal in BFD but
keeps its route still has the gap of 250 ms. The other filters have no evidence either, because a silent session reaches none of them.
`test_a_filter_stays_while_a_router_has_a_silent_session` shows the limit, and is expected to fail.

**Why no bounded wait fixes it:** Take two sites with a router that has no BFD session, and one established session that is silent. In the
first the router has moved or is off, and in the second its static route still leads to the filter. Every node has the same inputs on both
until that session's next packet, so the drain ends alike on both. If it succeeds, the second site loses that packet. If not, no filter of the
first can stop, which includes every site on which one router is off. The inputs that remain do not separate the sites:

| Input | Why it does not help |
|---|---|
| Other filters receive packets from that router | With several next hops they did so before |
| A probe through the router | A packet from a filter is routed to the servers, not diverted. A diverted one would test only its own hash. |
| The sessions that this filter has forwarded appear at others | A session that has been silent since the last rehash is on no filter's list |

The only sound rule waits until every session of the site has appeared at another filter or has expired: up to 18 hours per filter with the default
timeouts. That contradicts the promised bound on a stop, so it was not built.

**Refusal was tried, and reverted (K45):** A filter refused an unforced drain if no router had BFD with it and it had forwarded a packet of a session. That passed
`test_a_drain_is_refused_while_a_router_without_bfd_has_silent_sessions`, but 17 other tests of 224 failed, which stop filters on sites without BFD. Three of them are rollbacks of a failed site, which
`--force` could not unblock. It also misses a static router beside one with BFD, because packets of sessions are not counted by router. A complete fix needs those counts, and a way
to declare to `upgrade` that a route has moved.

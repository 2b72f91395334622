# routing-4: a sync deleted servers that the panel still had

**Found by:** a model tester (routing).

**Symptom:** A server and its customer rules were deleted when (a) its allocation no longer mapped to a protected address, or (b) an older
server got the same port. Overlapping runs (c) deleted a new server and (d) restored a former owner.

**Cause:** The planner built the panel's part from nothing, in the panel's order, and deleted every name that got no port. (c) and (d) read
their basis after the panel; the compare-and-swap of the edit had already fixed them.

**Fix:** Ports are granted in one order: those that a server has and the panel still states, new ones of nodes, new ones of servers, and last
the listed ports for which the panel states no address. A server that would have no port keeps its listed ones.

One deletion of an existing server remains, and is printed: it has no protected allocation that it can get, and the panel has given all its former
ports to others. A server needs a port to be listed, and keeping one would let its owner write rules for another tenant's players.

**Test:** `test_a_server_that_the_panel_has_keeps_its_ports_and_rules`, `test_a_slow_run_does_not_undo_a_later_one`.

**Cost:** A server that moves to an unprotected node keeps its former ports open until they are given away, or it is removed by hand.

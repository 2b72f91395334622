# An assignment at an outdated node hid the tenant's later players

**Found by** a model tester. A server that was recreated at a paused filter listed 0 of its tenant's 20 later sessions.

**Cause.** `record_former_flows` chose the assigned servers before the node was current. It found none, so the primary stored the filter of all flows.

**Fix and cost.** An edit that states a tenant waits until the node is current first, even if the tenant is unchanged.

**Tests.** `test_an_assignment_at_an_outdated_node_hides_no_later_session` failed in 3 of 3 runs without the fix.

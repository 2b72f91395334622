# A tenant saw players who joined during its assignment

**Found by** a model tester. At 200 joins per second and 45,000 servers, the next tenant listed 10 to 21 of the previous tenant's sessions.

**Cause.** `former_flows` lacks the sessions that start between the scan and the assignment.

**Fix and cost.** A session outside `former_flows` must also have been established or refreshed after the second of the assignment. A player who joins during the request may appear only after a refresh.
The reply is delayed by 0.65 to 1.65 s, so that any later session appears at once. A second scan after the activation records these sessions, so that a new value without a packet, as from a longer timeout class, does not reveal them. [The design](../sessions-of-a-tenant.md) lists the remaining gaps.

**Tests.** `test_the_next_tenant_sees_no_player_who_joins_during_the_assignment` failed in 3 of 3 runs without the fix. `test_the_next_customer_of_a_port_sees_only_later_sessions` fails without the delay.

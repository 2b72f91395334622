# A tenant saw the players of its port's previous tenant

**Found by** a model tester (tenants-1).

**How it showed.** `GET /v1/servers/NAME/sessions` listed 20 of 20 silent former players after a longer class, a shorter timeout, a lost quorum, a restart of the site, a restore or a filter's crash.

**Cause.** The time of a session's last packet was inferred from its value, the timeouts and the wall clock.

**Fix and cost.** The assignment records the former flows, and only a later packet reveals one. See [the design](../sessions-of-a-tenant.md).

**Tests.** `test_the_next_customer_of_a_port_sees_only_later_sessions`, `test_an_edit_at_a_paused_node_reveals_no_player_of_the_previous_tenant`, `CustomerTest.AssignmentRecordsTheFormerFlowsOrElseAllFlows` and `TrafficRecorderTest.RecordsAFormerFlowOnlyForAForwardedPacketAfterTheAssignment`.

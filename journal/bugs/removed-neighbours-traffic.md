# A removed neighbour's traffic went to the server that remained

**Found by** a model tester (tenants-8).

**How it showed.** Two tenants shared an address, and one server was deleted. The other's series had the packets of its players and of a flood at its port, and a rule's name in `stop_reasons` gave a source's address.

**Cause.** The only server of an address got all its closed ports, whatever their past.

**Fix.** The edit or push that removes a customer's last neighbour sets `Customer::had_neighbours`, and the address then counts as shared. A customer's view of an attack on closed ports names no rule.
Withholding closed ports from every tenant would be simpler, but would hide most floods at a dedicated address.

**Still open** for a server without a tenant and without customer rules, which has no record; only the site's tokens see its data. `GivesAServerWithoutATenantNoPacketToThePortOfARemovedNeighbour` is expected to fail.

**Tests.** `CustomerTest.RemovedNeighbourIsRecordedUntilTheServerLeavesTheAddress` and `TrafficRecorderTest.GivesAServerNoPacketToThePortOfARemovedNeighbour`.

**Cost.** Such a server gets no attack on closed ports until it moves to another address.

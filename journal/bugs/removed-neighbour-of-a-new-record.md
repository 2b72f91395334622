# A removed neighbour's packets counted for a renamed, re-added or later assigned server

**Found by** a model tester. In each case, the tenant's traffic counts 20 of 20 packets to the removed neighbour's port.

**Cause.** `Customer::had_neighbours` belongs to the name's record, which in these cases is created after the removal.

**Fix.** The fact belongs to the address: `Spec::once_shared_addresses`. Packets to the closed ports of such an address count for no server.

**Tests.** `OnceSharedAddressOutlivesItsServersUntilTheLastCustomerEnds` and `GivesAServerNoPacketToAClosedPortOfAOnceSharedAddress`.

**Cost.** Up to 17 bytes per such address. A later sole server there gets no attack on closed ports.

**Still open** while a site has no tenant, customer rule or token: the list is then empty, because f719d86 could not read the set otherwise.

# A removed neighbour's packets counted for a renamed, re-added or later assigned server

**Found by** a model tester. In each case, the tenant's traffic counts 20 of 20 packets to the removed neighbour's port.

**Cause.** `Customer::had_neighbours` belongs to the name's record, which in these cases is created after the removal.

**Fix.** The fact belongs to the address: `Spec::once_shared_addresses`. Packets to the closed ports of such an address count for no server.

**Tests.** `OnceSharedAddressOutlivesItsServersUntilTheLastCustomerEnds` and `GivesAServerNoPacketToAClosedPortOfAOnceSharedAddress`.

**Cost.** Up to 17 bytes per such address. A later sole server there gets no attack on closed ports.

**Without tenants, customer rules and tokens** the list must be empty, because f719d86 could not read the set otherwise. The addresses are then [annotations of the change log](../change-log-annotations.md),
of 16 bytes each, and the first customer or token moves those of listed servers into the set. Until then only the operator can see the traffic. `FindsTheAddressesThatWereSharedWithoutCustomers` tests that.

**Still open** if such a site is restored from a backup or has a primary of f719d86 in between, or if the address has no server at the first customer. Treating every earlier address as shared would hide
the attacks on closed ports from all tenants of dedicated addresses, and was rejected. `FindsAnAddressThatWasSharedBeforeARestore` is expected to fail.

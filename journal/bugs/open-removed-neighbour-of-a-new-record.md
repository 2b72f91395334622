# Open: a removed neighbour's packets count for a renamed, re-added or later assigned server

**Found by** a model tester. In each case, the tenant's traffic counts 20 of 20 packets to the removed neighbour's port.

**Cause.** `Customer::had_neighbours` belongs to the name's record, which in these cases is created after the removal.

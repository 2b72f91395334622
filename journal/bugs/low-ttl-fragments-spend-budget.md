# Fragments with a low TTL spent the datagram budget

**Found by** a model reviewer, in commit 58e443c6.

**Cause.** A fragment was charged before it was parsed, and one with a TTL below 4 was then dropped without a refund.

**Fix.** The drop refunds the charge. Such a flood still counts towards the demand that selects the tighter budget.

**Test.** `FragmentsWithALowTtl.SpendNoBudget`.

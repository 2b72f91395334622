# A new tenant got the last second of the previous tenant's attack

**Found by** a model tester (tenants-9).

**How it showed.** After a flood and a change of tenant, the new tenant had an event with the flood's `top_sources` in 10 of 12 trials.

**Cause.** A report gave its whole window of 1 s to the owner in the current rule set.

**Fix.** As in the traffic series, the sets at both ends of the window must agree on the owner. `RuleWindow` keeps the earlier one, for the filters' reports and for those of undiverted addresses.
A first version let a service pass that had no owner in the earlier set, and so missed a tenant that came and went within the window.

**Not covered.** A tenant that loses a port and gets it back within 2 s can get samples of that time.

**Tests.** `TrafficReportTest.OmitsAServiceUntilItsWindowHasNoPacketOfThePreviousOwner` and `OmitsAServiceOfATenantThatHadNoOwnerWhenItsWindowBegan`.

**Cost.** A service is in no report for 1 to 2 s after its owner changes; its prefix is. A node holds the replaced rule set for that long.

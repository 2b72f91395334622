# field-6: a panel's allocations above 512 ports per address were refused

**Found by:** a model tester.

**Symptom:** An import of 1,000 consecutive ports had 488 invalid rows.

**Cause:** Each row makes two services, an address holds 1,024, and no ports were joined.

**Fix:** Above that limit, the primary joins consecutive ports with equal settings. It first completes each port from the listed service
that contains it; joining in the command would have dropped the profile of a single port.

**Test:** `JoinsConsecutivePortsOnlyAboveTheLimitAndKeepsTheirProfiles`.

**Cost:** Joined ports share their budgets.

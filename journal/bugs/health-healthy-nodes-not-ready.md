# Healthy nodes did not become ready

**Found by:** a model tester.

**Symptom:** A voter at a site without a router, and IPv4 filters beside IPv6 trackers, stayed `degraded` for their MTU. Each rule change restarted a returning site's wait of 30 s.

**Cause:** The MTU check compared values with different caps, also at nodes that get no tunnel packet. A waiting filter is not eligible while it swaps its rules, which reset the start of its wait.

**Fix:** A node declares whether its MTU is too low for its own tunnel, and only then compares it with the voters'. A swap during the wait keeps its start.

**Test:** `OnlyAnMtuThatIsInsufficientForTheNodeItselfEndsReadiness`, `RuleChangesDoNotProlongTheWaitOfAReturningSite`. The site without a router has no test in the suite.

**Cost:** One optional message field.

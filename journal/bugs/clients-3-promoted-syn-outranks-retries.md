# At a range of ports, one host that answered challenges kept retrying clients out

**Found by:** a model tester (clients).

**Symptom:** One host sent 1,500 SYNs per second to a port and answered every challenge, with `flows_per_second = 300`. Of 500 clients whose
firewalls discard challenges, 241 connected if the service was `tcp/25000-26000`, and all if it was that one port.

**Cause:** The fix of [checks-1](checks-1-verified-address-above-its-allowance.md) gave such a SYN the level of a retry of weight 2. That lies
between retries and first attempts only while all weights are 0. At a range, the flooded port has weight 3, and so do its clients' retries.

**Fix:** At a service of several ports, it has the level of a first attempt of weight 0. That is below every retry, and above every first attempt
at a port whose load its joins do not explain. All 500 clients connect. A single port is unchanged.
[limits-3](limits-3-answered-syn-loses-to-a-spread-flood.md) later narrowed this rule.

**Cost:** A retry at a flooded port leads by one level, as between any two ranks. That is less than a whole token where a filter's share is below
40 flows per second.

**Test:** `Challenge.AnswersAboveTheAllowanceGoBetweenRetriesAndFirstAttemptsAtAnyService`. Before the fix, 50 of its 200 retries passed.

# 5,000 repeated first fragments per second blocked other services' fragmented datagrams

**Found by:** a model tester (shedding).

**Symptom:** Beside a small flood of first fragments from fixed flows, fragmented joins at other services and servers, datagrams of allowed
sources and DNS replies were lost. The filter was not overloaded. f719d86 delivered them all.

**Cause:** The budget of [runs-1](runs-1-fragment-flood-delays-players.md) applied at all times. A flow that repeats counts as a retry, which
outranked a quiet server and equalled an allowed source. The budget knew no ports.

**Fix:** That budget applies only while the worker is overloaded, or a part of the buffer is offered over 80,000 datagrams per second. Otherwise
the rates and exemptions of f719d86 hold. The overload level alone would oscillate, because the budget ends the overload that enables it.
Within the budget, a quiet server or port outranks every priority that a flood can earn, and allowed and expected datagrams outrank retries.

**Test:** `RepeatedFragmentFlood.LeavesOtherServicesServersAndAllowedDatagrams`, `RepeatedFragmentFlood.IsRefusedOnlyUnderAnOverload`.

**Cost:** A flood just under 80,000 first fragments per second takes about a third of a worker, and one hash more per new datagram.

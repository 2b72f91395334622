# A flooded server's own flows above the rate of hints lose replies

**Found by** a model tester. 0.2.0 delivers all.

**Symptom.** With `udp/*` and a flood, 2,000 new requests per second from one server got 70% of their replies; 700 per second got all.

**Cause.** `InitiatorDetector` limits new flows at open ports, because a flood's answers look like them while their causes are lost.

**State.** Open. Without the limit, an overloaded tracker sends a false hint for each such answer. Closed ports have ten times the rate.

**Test.** `FollowsEachOf2000RequestsPerSecondFromAnOpenPort` is expected to fail.

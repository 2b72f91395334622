# A filter stayed out of use after pauses of all nodes

**Found by** the CI, once, on commit ed2741bb, with 9.4 CPU-seconds of steal time during the test.

**Symptom.** In `test_paused_nodes_keep_the_promises_and_recover[all-1]`, one of three filters was not `ready` in the reports at 6, 8 and 10 s. No promise was violated.

**Cause.** Not traced. The host's stalls probably added withdrawals, which start the backoff for flapping.

**State.** Open. The unchanged test is expected to fail at 2% steal time or more.

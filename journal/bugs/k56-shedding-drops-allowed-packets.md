# An overloaded filter dropped what an `allow` rule admits

**Found by:** a model tester, from the limits in the promises.

**Symptom:** A host with an `allow` rule lost its packets to a flooded service, and at the last level to any flooded address.

**Cause:** The shedder ran before the rules. It only marked services at which such a rule had lately matched, which a flood shares.

**Fix:** `AllowedPacketSelector` screens the misses against the `allow` rules first, at every level. The marks are gone.

**Test:** `OverloadTest.ShedsNoPacketOfAnAllowedSourceAtAFloodedService`, `OverloadTest.ShedsNoneOfAnAllowedFloodBeforeItIsCritical`.

**Cost:** See [the flood costs](../flood-costs.md). A flood that the rule itself matches is still shed beyond a backlog of 16 ms, because forwarding
it would cost sessions their packets. It now delays players up to that age, where it was shed from 4 ms on.

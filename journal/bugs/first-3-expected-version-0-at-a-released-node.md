# first-3: a failed compare-and-swap got 503 at a node of release 0.1.0

**Found by:** a model tester (first), in the fix of [manual-1](manual-1-push-during-a-restore.md).

**Symptom:** Under a newer primary, a push with `expected_version=0` at such a node got 503, "this node runs no rule set yet", instead of 409.

**Cause:** The primary took every expected version 0 for the push of a node without rules. Release 0.1.0 forwards the client's value.

**Fix:** A node of wire version 1 gets the refusal for an unexpected version. The primary accepts the same pushes as before.

**Test:** `FirstPush.IsRefusedAtANodeOfWireVersion1InAClusterWithRules`.

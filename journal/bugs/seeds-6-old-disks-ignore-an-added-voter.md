# seeds-6: nodes with old disks recover without a voter that was added later (open)

**Found by:** the simulator, in seed 502490, one of 16,000 valid seeds from 500001. It was not repeated with real processes.

**Symptom:** A voter is added. Every other node then loses power, and returns with a disk from before that change. They become `ready` with rule
version 19 and an old table, although the added voter still runs and has version 25 and every session. That violates P1 and P3.

**Cause:** A recovery waits for the nodes of the stored roster, and no disk's roster lists the added voter. Its messages are refused as those of a removed node.

**Not fixed:** Two rules were considered, and neither was built.

| Rule | Problem |
|---|---|
| Wait for a node that only `cluster.toml` lists | An outdated file also lists removed nodes, which could block the recovery after an ordinary power loss. A machine that is restored whole has the old file too. |
| Admit an unlisted node that names a later version | The recovery can end before that node connects, and a replaced machine could return. |

No rule can cover every case. If the machines return whole, their state and messages equal those after a power loss before the addition, until the added
voter's first message arrives. That power loss must recover in bounded time, and a network partition can delay the message for longer.

**Test:** `KnownStateLoss.OldDisksAwaitAVoterThatWasAddedLater` is expected to fail.

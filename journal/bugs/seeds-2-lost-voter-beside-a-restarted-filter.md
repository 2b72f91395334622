# seeds-2: two intact voters wait for the third if half of the filters have restarted (open)

**Found by:** the simulator, in seed 306679, one of 12,000 valid seeds from 300001.

**Symptom:** A voter and both filters are cut off until they are lost, and one of the filters restarts meanwhile. A second voter then fails for good,
and the links return. Two intact voters answer, but nothing is established or expires until the operator runs `seawall cluster recover`, as
`seawall status` advises. The filters forward as `degraded` ones. The simulator reports a late expiry.

**Cause:** A lost voter returns only through a commit of the other two, or through a [recovery view](../../docs/protocol.md#views). Without the third
voter, that view needs most filters to be survivors. The restarted filter is none until it has been current, which needs a view.

The checker is right: it permits a wait only if two voters have stopped or diverged, and here only one has.

**Not fixed:** The third voter may still believe that the lost one acknowledges nothing. If its peer then restarts, it starts a recovery
from its own log, unless a surviving filter names a later view. So a readmission must fence a filter of every majority of survivors. Counting a
restarted filter once it is fenced might do, but that changes a recovery quorum and has no proof yet. It was not tried.

**Test:** `LostVoterIsReadmittedBesideARestartedFilter` is expected to fail. It also shows that the site recovers without the restart.

# seeds-2: two intact voters wait for the third if half of the filters have restarted

**Found by:** the simulator, in seed 306679, one of 12,000 valid seeds from 300001. Seeds 404883 and 409368 showed it again, the latter with a
cancelled drain instead of a cut.

**Symptom:** A voter and both filters are cut off until they are lost, and one of the filters restarts meanwhile. A second voter then fails for good,
and the links return. Two intact voters answer, but nothing is established or expires until the operator runs `seawall cluster recover`, as
`seawall status` advises. The filters forward as `degraded` ones. The simulator reports a late expiry.

**Cause:** A lost voter returns only through a commit of the other two, or through a [recovery view](../../docs/protocol.md#views). Without the third
voter, that view needed most filters to be survivors. The restarted filter is none until it has been current, which needs a view.

The checker is right: it permits a wait only if two voters have stopped or diverged, and here only one has.

**Fix:** With two intact voters, every fenced filter counts. Filters have two tasks in a recovery without the third voter:

| Task | With two intact voters |
|---|---|
| Reveal an earlier view that the voters do not know. Only a survivor can. | Not needed: every view has two voters, so one of the intact ones knows it. A normal view relies on the same fact. |
| Reveal this view to the third voter, which may still believe that the lost one acknowledges nothing | A fenced process names the fence in every answer, survivor or not. Its successor does not count in the third voter's recovery until it has been current. |

A recovery with one intact voter still needs survivors. No message changes.

**Tests:** `Readmission.LostVoterIsReadmittedBesideARestartedFilter` and `Campaign.TwoIntactVotersRecoverBesideARestartedFilter`.
`Readmission.RestartedFiltersKeepTheThirdVoterFromLeadingARecovery` checks that the third voter then discards no session.

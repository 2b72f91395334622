# A fragment flood at several quiet services outranks running flows

**Found by:** a model tester (overload). It is a regression of f87ef582, and breaks P4: a flood at one service does not block joins at another.

**Symptom:** An admitted flow without a session sends 40 datagrams of two fragments per second. Other ports of its server get 250 first attempts
of 40 fragments per second, from random sources. There are three filters, and the limits are the defaults.

| Build | Flooded ports | Datagrams delivered, of 560 |
|---|---|---|
| 17fe8776 | 40 | 104; 90; 79 |
| 17fe8776 | 12 | 93 |
| 17fe8776 | 1 | 560 |
| 503db637 | 40 | 560 in three runs |

A flood at one port that repeats its flows takes about half of the datagrams in both builds.

**Cause:** From the code: `FlowAdmission::admit_later_fragments` ranks every datagram of a quiet service above `Rank::kRetry`, which running flows have.
`add_fragment_demand` counts datagrams for each worker, whatever their size, so a few quiet services can spend the server's whole `fragment_packets_per_second`.

**Fix:** A quiet service also gets under 40 later fragments per second. The case then delivered 560 of 560.

A flood that stayed below both rates at 250 ports of one address still outranked running flows: a unit test delivered 23 of 161 datagrams. So the fragments that pass only
because their service is quiet now share a quarter of the server's limit. Beyond it they have their own rank. The unit test delivers all 161.

**Test:** `FloodOfLargeDatagrams.AtManyServicesLeavesARunningFlow` and `FloodOfSmallDatagrams.AtManyQuietServicesLeavesARunningFlow`.

**Cost:** 128 KiB per filter. Under such a flood, a fragmented first attempt at another quiet port of the address competes with the flood. A model tester measured that as a regression: 30 to 70% of them complete, against all before.
The fix stays, because it protects players who are in a game. `AtManyQuietServicesLeavesFirstAttemptsAtAnother` is expected to fail.

# Documented limits of hints, budgets and fragments that break a promise (open)

**Found by:** a model reviewer of the documents and tests of f719d86. These had no test that is expected to fail, or one that asserted the wrong behaviour. No fix was attempted beyond the linked ones.

| Symptom | Cause | Test that is expected to fail |
|---|---|---|
| The mirror loses a spoofed packet. The filters that did not admit it pass its flow despite a `deny` rule for 5 s, and rank its address above a flood for 15 minutes. | The server's answer looks like a request. [A barrier](../false-hints.md) covers only late copies at usable trackers. A fix needs a message by which the admitting filter revokes the hint. | `FollowsNoAnswerWhoseCauseTheMirrorLost`, `OfAnAnswerWhoseCauseTheMirrorLostIsIgnoredByEveryFilter` |
| A program that answers at a closed UDP port from 32768 up is reachable, without a session | [Its answer makes a hint](routers-9-closed-high-udp-port.md) before the flow's owner knows who started it | `UdpFlowThatTheRemoteStartsAtAClosedPortGetsNoHint` |
| In a burst of look-ups at a nearby resolver, replies are lost | They overtake their hints, and exceed a filter's share of `reply_packets_per_second` | `ThatOvertakesItsHintPassesInABurstOfLookUps` |
| A crashed filter challenges a verified TCP client again | [Only a stop stores the answers](checks-8-challenge-answers-in-a-restart.md) | `test_the_only_filter_keeps_a_challenge_answer_across_its_restart[crash]` |
| A remote cannot resume an expired connection at a closed port below 32768 | [Its segments equal a flood's](routers-1-own-connection-from-a-low-port.md) | `RemoteResumesAConnectionAtAClosedLowPort` |
| A flow survives the push that closes its port | [It equals one that the server started](clients-4-flow-survives-closed-port.md) | `UnprovenFlowGetsNoSessionAfterAPushClosesItsPort` |
| The shares of a budget exceed it if one router uses a cut-off filter | The `ready` filters stop counting a filter that is no member | `CountsACutOffFilterThatAnotherRouterUses` |
| 64 filters that are 20 ms apart pass up to 2.9 times a limit for a second | Each borrows until the others' reports arrive | `FloodAfterAStreamAt64DistantFiltersStaysNearTwiceTheLimit` |
| Beside a silent filter, stray fragments from the address of a session reach the server | No filter knows what is complete | `StrayOnesFromTheAddressOfASessionFillNoReassemblyMemoryBesideASilentFilter` |
| A session's fragments are dropped with a TTL under 4, or beyond 128 | The buffer's fixed limits | `PassWithALowTtlAndInOver128Parts` |

The first also shows on a loopback cluster: two of three filters passed the denied flow, and none with the copy (one run each).

**The query cache** answers fewer clients than no cache in three cases of `KnownQueryClientIssue`. A client that accepts only one challenge gets 0 of 100 instead of 80, if it changes its port or uses
the cookie of `A2S_INFO` for uncacheable rules: a filter's cookie is bound to the port, and the server does not know it. Behind a firewall that drops probes, the pauses cost 38 of 500 queries.

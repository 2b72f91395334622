# routing-7: a tracker that reached only the router kept a rule that the cluster had ended

**Found by:** a model tester (routing).

**Symptom:** The provider kept discarding a new service's packets.

**Cause:** The router keeps the union of the trackers' routes, and a tracker announced without any evidence that its set was current.

**Fix:** A tracker announces FlowSpec rules and blackholes only while it reaches a majority of the voters, or half of its site's filters answer and none is ready. Requiring a quorum alone would
saturate the uplink whenever two trackers fail during a flood. Diversions stay in any case: an outdated one harms no packet, and a missing one exposes a server.

**Test:** `test_commands_are_durable_and_a_cut_tracker_keeps_no_rule`.

**Cost:** An ended rule stays for three rounds of requests, 3 to 5 s. A partition that leaves half of the filters with a minority of the voters looks like a lost quorum from there, so that side keeps its rules until their end.

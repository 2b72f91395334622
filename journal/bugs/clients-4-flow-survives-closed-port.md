# A provisional flow survives the push that closes its port (open)

**Found by:** a model tester (clients and connectors).

**Symptom:** A server keeps sending to an unproven flow at `udp/27960:quake3`, and a push removes the service. 192 packets arrive
more than 1 s after the push, and the flow gets a weak session. If the server only answers, none arrive. Release 0.1.0 has the bug too.

**Cause:** `is_client_socket` takes each UDP packet from a closed port for a request, so filters get an expected-reply hint. The
tracker then accepts an exchange, which the removed service's profile had refused.

**Why it is open:** No fix has been attempted. After the push, the flow looks like one that the server started. A tracker would have
to remember the ports or flows of earlier rules, across restarts too, without refusing replies to a client socket that reuses the port.

**Test:** `KnownHintIssues.UnprovenFlowGetsNoSessionAfterAPushClosesItsPort` is expected to fail.

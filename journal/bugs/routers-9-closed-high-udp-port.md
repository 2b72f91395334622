# A closed UDP port from 32768 up gives sessions to real clients (open)

**Found by:** a model tester (routers).

**Symptom:** With `services = []`, a program still listens on UDP 34197. All 50 new clients get sessions, and 6,001 of 6,001 packets arrive.
Port 27015 passes none. Release 0.1.0 has the bug too.

**Cause:** The client's first packet passes within `reply_packets_per_second` (`classify_traffic`). `is_client_socket` takes the
server's answer for a request, so the flow gets a hint and then an exchange proof.

**Why it is open:** A fix must tell who started the flow. The refusal of the session in the first option was built
(`experiments/open_packet_bugs.patch`); the others were rejected on paper.

| Option | Why it was rejected |
|---|---|
| No hint and no session if a tracker saw the remote's packet first | A flow that the server started shows the same packets in the same order if the mirror lost or delayed the request, if it ran through a change from `bypass`, or if the remote sends first after the session expired. Those flows would be held to 100 packets per second for each address, which a flood can spend. Also, the two directions may reach different trackers, and hints are sent before a flow's owner sees either. |
| The filter refuses a flow whose first packet had no hint | The same flows, and every reply that is faster than its hint, look like that. |
| `reply_packets_per_second = 0` by default | Drops the replies that are faster than their hint, such as those of a nearby resolver. |

The attempt passes the test below, and fails `ExpectedReply.ClientSocketGetsASessionIfTheMirrorLostItsFirstRequest`. Both tests give the
tracker a remote packet, a server packet and another remote packet at a closed port, and expect opposite results. So no fix can spare every flow
that a server starts, unless the mirror never loses or reorders a packet.

An operator can close such a port with a `deny` rule.

**Test:** `KnownHintIssues.UdpFlowThatTheRemoteStartsAtAClosedPortGetsNoSession` is expected to fail.

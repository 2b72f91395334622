# A provisional flow survives the push that closes its port (open)

**Found by:** a model tester (clients and connectors).

**Symptom:** A server keeps sending to an unproven flow at `udp/27960:quake3`, and a push removes the service. 192 packets arrive
more than 1 s after the push, and the flow gets a weak session. If the server only answers, none arrive. Release 0.1.0 has the bug too.

**Cause:** `is_client_socket` takes each UDP packet from a closed port for a request, so filters get an expected-reply hint. The
tracker then accepts an exchange, which the removed service's profile had refused.

**Why it is open:** After the push, the flow looks like one that the server started. The first option was built
(`experiments/open_packet_bugs.patch`); the others were rejected on paper.

| Option | Why it was rejected |
|---|---|
| The flow's owner marks it as unproven, and refuses a later exchange | It passes the test, but also refuses the session of a client socket that used the port while it was listed. And it prevents only the session: the tracker that receives the server's copy sends the hint, without the owner, so the packets still pass. |
| Trackers send no hints for a port that a push has closed | An operator may remove a port that was listed only for the replies to a client socket, and those would be dropped. With a time limit, the bug returns after it; a restarted tracker has no earlier rules. |
| A filter ignores hints for a flow that was provisional | The first reply to a client socket at an open port makes such a flow too, and another filter accepts the hint after a rehash. |

No fix can spare every client socket. If the mirror loses the first request of one, the nodes receive the same packets and pushes as in this bug, and the
[manual](../../docs/hints.md#expected-replies) promises its replies. `ExpectedReply.ClientSocketGetsASessionIfTheMirrorLostItsFirstRequest` has
that input, and fails with the attempt.

A `deny` rule for the port, in the same push, ends the flow.

**Test:** `ClosedPort.UnprovenFlowGetsNoSessionAfterAPushClosesItsPort` is expected to fail.

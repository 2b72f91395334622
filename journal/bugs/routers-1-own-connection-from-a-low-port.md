# A server's own TCP connection from a low port was never adopted again (open if the remote sends first)

**Found by:** a model tester (routers).

**Symptom:** A server with listed ports connected out from port 20000, as with `ip_local_port_range = 1024 65535`, a container
NAT or FTP data. The connection then had no session: it was idle past its timeout, the mode went from `bypass` to `enforce`, or it
was opened without a quorum. The server's next request left, and every reply was dropped as `closed_port`. Release 0.1.0 has the bug too.

**Cause:** A closed port below 32768 passes packets only by a hint, and trackers hinted only an outbound SYN.

**Fix:** A tracker also hints an outbound ACK without SYN or RST from a closed port, if its flow has no session. Only a
connection sends one, so a spoofed packet causes no hint. Open ports are left out, because a filter's challenge is a bare ACK. The
request is now answered in 0.2 s at most: the first reply can be faster than the hint, and is retransmitted.

The cost is one look-up of the service for each such segment. A tracker cannot tell who opened a running connection, so one that a remote
opened in `bypass` at an unlisted port is adopted too, as it already was in `observe` and from port 32768 up.

**Still open:** While the server sends nothing, not even a keepalive probe, the remote's segments are dropped. Listing the server's
local port range as a service avoids the bug.

An attempt (`experiments/open_packet_bugs.patch`) gives the out-of-state budget only to retransmitted data. The connection resumes, but
2,000 of 100,000 packets of a spoofed flood that repeats its segments reach closed port 3306, instead of none.
No fix is possible without that leak. After `bypass`, or once the session has expired, no node has a record of the connection, and the mirror shows
nothing from the server. A forged segment and a real one are then the same input in the same state, and P6 requires that the forged one is dropped.

**Test:** `ExpectedReply.FollowsARunningConnectionAtAClosedPortUntilItIsAdopted` failed before the fix.
`ExpectedReply.FollowsNoAnswerToASpoofedSegment` and `RunningTcp.RepeatingFloodReachesNoClosedLowPort` guard the limit.
`RemoteResumesAConnectionAtAClosedLowPort` is expected to fail.

# sockets-5: DNS look-ups keep a server's own UDP flows from getting sessions (open)

**Found by:** a model tester (sockets). It is no regression: release 0.1.0 passed [no reply](K21-own-connections-under-a-flood.md) to a port below 32768.

**Symptom:** A server with listed ports made 1,200 look-ups of two queries each, which became 750 weak sessions. It then exchanged three datagrams with a
remote from its unlisted port 26900. A datagram that the remote sent 22 s later was dropped as `closed_port`, over IPv4 and IPv6. At a server
without look-ups it arrived. Players at the listed ports still got sessions.

**Cause:** That of [players-3](players-3-lookups-use-the-weak-quota.md). A server's unlisted ports share one weak quota, so the flow gets only a hint,
which lasts 15 s.

**Fix:** None was tried.

**Test:** `test_lookups_leave_a_session_for_a_flow_from_an_unlisted_port` is expected to fail.

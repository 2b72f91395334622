# sockets-5: DNS look-ups keep a server's own UDP flows from getting sessions

**Found by:** a model tester (sockets). It is no regression: release 0.1.0 passed [no reply](K21-own-connections-under-a-flood.md) to a port below 32768.

**Symptom:** A server with listed ports made 1,200 look-ups of two queries each, which became 750 weak sessions. It then exchanged three datagrams with a
remote from its unlisted port 26900. A datagram that the remote sent 22 s later was dropped as `closed_port`, over IPv4 and IPv6. At a server
without look-ups it arrived. Players at the listed ports still got sessions.

**Cause:** That of [players-3](players-3-lookups-use-the-weak-quota.md). A server's unlisted ports share one weak quota, so the flow gets only a hint,
which lasts 15 s.

**Fix:** Once half of a service's unreserved weak quota is in use, the primary gives a weak session to only one flow with remote port 53 per resolver, server
and minute. The [undone fix](neighbours-1-deferred-session-at-a-reflector-port.md) of players-3 failed because it covered reflector ports that clients use, and
left the resolver without any session, and so unknown to the filters. This rule does neither, and changes no replicated count.

**Cost:** The primary counts the service's sessions once more for each look-up. Look-ups still take half of the unreserved quota.

**Not covered:** Each resolver holds about 3 sessions beyond that half, so a recursive resolver that asks over a hundred name servers twice per socket can still fill the
quota. Look-ups that become mature by reusing a port can fill the reserve; limiting those would take the reserve from real flows at port 53. Both are calculated, not run.

**Tests:** `test_lookups_leave_a_session_for_a_flow_from_an_unlisted_port` and `DnsAdmissionTest`. The case above passes over IPv4 with the default limits.

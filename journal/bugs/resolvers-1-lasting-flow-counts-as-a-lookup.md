# resolvers-1: A lasting flow with port 53 gets no session although half of the quota is free (open)

**Found by:** a model tester (resolvers). The fix of [sockets-5](sockets-5-lookups-fill-the-quota-of-unlisted-ports.md) caused it, and that bug was worse:
after 900 look-ups, flows with every remote port lost such a packet.

**Symptom:** With default limits, a server made 450 look-ups, and then exchanged three packets between its unlisted port 26900 and port 53 of the same resolver.
That flow got no session, and the resolver's next packet, 22 s later, was dropped in 2 of 2 runs. It arrived in 2 of 2 runs before the fix, after only
300 look-ups, and from port 27017.

**Cause:** `is_dns_lookup` takes every weak UDP flow with remote port 53 for a finished look-up.

**Fix:** None. Exempting server ports below 32768 would bring sockets-5 back for hosts whose look-ups use those ports.

**Test:** `test_flow_with_port_53_gets_a_session_below_the_quota` is expected to fail.

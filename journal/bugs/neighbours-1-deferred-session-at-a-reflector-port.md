# neighbours-1, neighbours-2: flows at reflector ports lost packets for lack of a session

**Found by:** a model tester (neighbours). A regression of 919420b.

**Symptom:** During a DNS reflection flood, 20 of 20 clients at source port 1900 or 11211, which had joined in 0.2 s, lost every keepalive. Of 30
look-ups at a nearby resolver, 8 to 10 lost a reply.

**Cause:** The fix for [players-3](players-3-lookups-use-the-weak-quota.md) deferred the session to a packet 1 s later, which the filters dropped with
the flood. And without sessions the resolver was no known address.

**Fix:** 919420b is undone. The tester's cases `keepalives` and `lookups` pass.

**Test:** `Confirmer.GivesAClientAtAReflectorPortASessionAfterAShortHandshake` failed before.

# The loss of a voter without a router stopped expiry at all sites

**Found by:** a model tester (record2-2).

**Symptom:** With the third location's voter dead, 500 of 500 idle sessions outlived 10 timeouts, and a full quota refused every new player.

**Cause:** The hold for a withdrawn site also covered a location that gets no packets.

**Fix:** A location without a filter restarts no hold if the other sites' nodes list every router. That needs no report from the missing voter.

**Test:** `RouterlessVoterTest`.

# The lab took the query cache's probes for packets that it had not sent

**Found by:** a model tester (runs).

**Symptom:** 18 to 44 violations of P6 in each run of a query flood at 64 servers.

**Cause:** The lab, not the filter. It recognized a probe only if its payload did not decode as a tag, and one payload in 128 does.

**Fix:** `read_tag` returns nothing for a packet from a probe address.

**Test:** `FrameTest.QueryProbeOfAFilterHasNoTag`.

**Cost:** One comparison per received packet in the lab.

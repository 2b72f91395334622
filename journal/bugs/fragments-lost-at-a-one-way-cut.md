# A cut in one direction between two filters lost every split datagram

**Found by:** a model tester, on commit 503db637.

**Symptom:** One filter could not send to another, and both were `ready`. Every datagram whose fragments reached both was lost, and half of it forwarded. A delay of 1.1 s did the same.

**Cause:** A filter detected silence only by the reports that it received. The one that still received them kept waiting for notices that depend on its own.

**Fix:** With each periodic report, a filter echoes the time of the receiver's last one. An echo older than 0.7 s counts as silence.

**Test:** `SplitFragments.OfSessionsPassWhileOneDirectionBetweenTheirFiltersIsCutOrSlow`.

**Cost:** 17 bytes per pair of filters every 200 ms, in the same write as the report.

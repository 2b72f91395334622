# A drift of the clocks kept the query cache empty

**Found by** a model tester. It is a regression of da3234ad; 0.2.0 is not affected.

**Symptom.** Once a filter's clock had gained some milliseconds on a tracker's, the cache never answered a Minecraft flood. 33 of 50 browsers got a reply, and 24,600 queries reached the server instead of 1,000.

**Cause.** `DelayDetector` reported the drift as a delay, so the filter dated each challenge before the probe that it answered.

**Fix.** Only a delay above 200 ms counts, as for the detector's other user. A larger drift becomes the new baseline.

**Test.** `DatesAProbeReplyByItsTrackersClock` fails without the fix. The tester's case gives 50 of 50.

**Cost.** A reply that waits for under 200 ms is used that much longer.

**Still open,** found by another model tester: a drift of over 200 ms between two floods counts as a delay for 8 s, because no message measures it meanwhile. 38 to 46 of 50 browsers got a reply. The test's last check is expected to fail.

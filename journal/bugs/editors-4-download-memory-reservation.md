# editors-4: a silent publisher delayed other list updates

**Found by:** a model tester.

**Symptom:** While one `update-list` waited for its publisher, another one waited for up to 20 s. With f719d86 it took 0.1 s.

**Cause:** A download reserved 256 of the 384 MiB of the request budget before its request.

**Fix:** It reserves them at the first byte of the body. A publisher that stalls within the body still delays other commands' downloads.

**Test:** `test_a_silent_publisher_delays_no_other_update`.

# ci-1: a filter counted no invalid first packet under a flood (open)

**Found by:** continuous integration, on 8119387. The test had passed on 435f729.

**Symptom:** For 30 s of a flood behind BIRD, at least one of three filters counted no `invalid_first_packet`. The router's routes did not change.

**Cause:** Unknown. A regression is not excluded; 932ea10 changed the admission of flows from reflector ports.

**Fix:** None was tried.

**Test:** `test_clients_join_during_a_flood_and_survive_a_crash_and_an_upgrade` is unchanged, and expected to fail, but not strictly. The mark covers its other assertions too.
`test_clients_from_before_the_deployment_survive_observe_and_enforce` has the same wait and the same mark. Each test ran 18 more times, twelve at once.
This one timed out there once, and probably a second time. The flood test failed once at a comparison; which one was not recorded, so a loss is not excluded.

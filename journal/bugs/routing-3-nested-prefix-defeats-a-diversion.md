# routing-3: diverting a prefix that contains an `always` prefix did nothing

**Found by:** a model tester (routing).

**Symptom:** The diversion was listed as active, and every packet bypassed the filters.

**Cause:** The router's `throw` routes around the nested prefix are longer than the announced route.

**Fix:** `list_diversion_routes` splits a diversion until no part contains a longer protected prefix, so each part is at least as long as the `throw` route over it.

**Test:** `test_commands_are_durable_and_a_cut_tracker_keeps_no_rule`, `DiversionRoutes.*`.

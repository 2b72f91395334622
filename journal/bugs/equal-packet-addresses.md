# Equal packet addresses counted as a mirror that moves

**Found by:** a model tester (expiry-1).

**Symptom:** A cut-off tracker received the GRE copies, and 0 of 200 sessions survived. It shared its `packet_address` with another cut-off tracker, or all had 0.0.0.0.

**Cause:** One other tracker with an equal value counted as proof that a route moves the copies.

**Fix:** An address is shared only if every tracker of the site has it and it is not unspecified. Any `ready` tracker can then take the copies.

**Test:** `tests/unit/node/mirror_inputs_test.cpp`.

**Cost:** With GRE or `mirror_sources`, a missing tracker holds expiry even if another one of a subset that shares its address is `ready`.

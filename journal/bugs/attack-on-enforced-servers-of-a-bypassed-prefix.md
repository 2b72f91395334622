# An attack on the enforced servers of a bypassed prefix does not end

**Found by:** a model tester, at f700e313. A regression of 7382c8cd.

**Promise:** docs/attacks.md: an event stays active without traffic only while its target is not measured.

**Symptom:** A prefix has the mode `bypass`, and `rules mode ADDRESS enforce` applies to 20 of its servers. A flood of 6 s at those becomes one event of the prefix.
25 s after the flood, `seawall attacks` still lists it as "not measured" (2 of 2 runs). It ends with the prefix in `observe`, and with 503db637.

**Cause:** `is_target_bypassed` in `attacks/detector.cpp` reads the prefix's mode, and ignores the entries of `Spec::modes` within the prefix.

**Fix:** A prefix counts as bypassed only if none of its servers has another mode. `AttackOnABypassedPrefixWithAnEnforcedServerEnds` shows it, and the case passes.

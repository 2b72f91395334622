# sanitize-3: `seawall mirror thin` passes uninitialized padding to libbpf

**Found by:** `tests/interop/test_thinned_mirror.py` in the ThreadSanitizer build of 7d647803. The sanitizer itself reported nothing.

**Symptom:** "cannot add a tc filter of priority 1000 at the egress of trackers: Invalid argument". It depends on the compiler and the stack's content;
the GCC and ASan builds did not show it.

**Cause:** `bpf_tc_hook` ends with 4 bytes of padding, which a designated initializer leaves indeterminate. Its `sz` covered them, and libbpf refuses a structure
with a nonzero byte after the last field that it knows. `find_program_id` takes the same `EINVAL` for a missing thinner.

**Fix:** The `sz` of both structures ends at their last field, as in `xdp_program.cpp`. That also removes a `memset`, whose padding a copy need not preserve.

**Cost:** None.

**Tests:** Four tests of that file failed in the ThreadSanitizer build, and pass in it with the fix. No test fails in the GCC build without the fix.

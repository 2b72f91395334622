# novagrid-1: late sessions and failed joins at full size (open)

**Found by:** one of three [`novagrid` runs of 4151d0b](../cost-of-fixes.md#with-4151d0b), with seed 10796. Release 0.1.0 passed its three runs.

**Symptom:** Two sampled sessions were not forwarded 250 ms after their handshakes, and three joins at servers without a flood failed.
No packet of an established session was dropped.

**Cause:** Unknown. The longest added delay was 614 ms, which suggests a backlog at a filter. Filters scrub 29% fewer packets per CPU-second
than in the release, and so have less headroom on their one core.

**Fix:** None attempted.

**Test:** Only `scenarios/novagrid.toml` shows it, intermittently, in about 7 minutes on 32 cores. The suite has no expected failure for it.

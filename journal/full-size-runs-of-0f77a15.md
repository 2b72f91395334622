# Full-size runs of commit 0f77a15, alternating with f719d86

One 32-core AMD EPYC virtual machine, the real clock, and the later commit's lab. No run dropped an established packet or disconnected a session.
Every run failed: `player-heavy` allows a p99 delay of 1 ms.

| Scenario, seed | Build | Stolen CPU-seconds | Million packets per filter CPU-second | Delay p99, ms | Late sessions |
|---|---|---|---|---|---|
| `player-heavy`, 7101 | f719d86 | 55 | 2.26 | 2.6 | 0 |
| | 0f77a15 | 50 | 2.39 | 2.4 | 0 |
| 7102 | f719d86 | 9 | 2.45 | 1.1 | 0 |
| | 0f77a15 | 99 | 2.32 | 3.5 | 268,000, up to 369 ms |
| 7103 | f719d86 | 33 | 2.37 | 2.0 | 403,000, up to 731 ms |
| | 0f77a15 | 55 | 2.48 | 2.6 | 325,000, up to 408 ms |
| `novagrid`, 7104 | 0f77a15 | 1,229, with 39 stalls | 2.47 | 40 | 1.97 million, up to 5 s. A tracker also exceeded 2 GiB. |

**Lead.** In all four runs with late sessions, the first was 43.1 to 44.4 s after the start, although the two scenarios' ramps have different rates.
So the trigger is probably a timer, not the load. [Later profiles](tracker-costs.md#what-begins-at-43-s) point to the table reaching 90% instead.

## Commit b1d23ac, on a quiet host

Every run passed, with under 1 CPU-second stolen, or 14 in `novagrid`.

| Scenario, seeds | f719d86 | b1d23ac |
|---|---|---|
| `flood-heavy`, 8201 to 8203, alternating: million packets per filter CPU-second | 4.30, 4.72, 4.39 | 4.81, 4.72, 4.44 |
| `novagrid`, 8204 | | 2.64; delay p99 0.85 ms |
| `rolling-upgrade` from f719d86 and back, 8204 | | No packet lost |

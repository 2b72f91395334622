# lobbies-1: a DDNet map download exceeds the profile's session cap (open)

**Found by:** a model tester (lobbies). Release 0.1.0 has no such cap.

**Symptom:** A real DDNet 16.4 client joins three times, and each time downloads a map of 8 MB (a shipped one, padded). No player was disconnected.

| Round trip | Rules | `session_cap` drops | One download |
|---|---|---|---|
| 2 ms | `ddnet` | 132 | 4.2 to 4.6 s |
| 2 ms | `generic` | 0 | 1.9 to 2.1 s |
| 2 ms | `ddnet` in release 0.1.0 | 0 | 2.1 to 2.4 s |
| 4 ms | `ddnet` | 42 | 4.2 to 4.6 s |
| 10 ms | `ddnet` | 0 | 6.8 to 7.2 s |

**Cause:** The client sends one request for every 900 bytes or so, at a rate that only the round trip limits. The profile allows 2,000 packets per second,
although `docs/session-limits.md` says that caps are far above a player's rate.

**Proposed fix:** Raise `session_packets_per_second` of `ddnet` to 20,000, as for `minetest`.

**Test:** `KnownProfileIssues.DdnetMapDownloadLosesNoRequest` is expected to fail.

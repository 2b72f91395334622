# lobbies-1: a DDNet map download exceeds the profile's session cap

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

**Fix:** `session_packets_per_second` of `ddnet` is 20,000, as for `minetest`. At 15 requests per round trip, that covers 0.75 ms, and the burst alone 9 MB.

**Cost:** A proven `ddnet` client may send ten times as many packets, still within 2 MB per second.

**Other profiles:** None needed a change. None of this was measured.

| Profile | A downloading client sends | Source |
|---|---|---|
| `teeworlds` | One request per batch of chunks, so one per round trip | The client's code |
| `quake3` | A packet every 50 ms | The client's code |
| `raknet`, `raknet-cookie` | Acknowledgements every 10 ms | The library's code |
| `source`, `goldsrc`, `unreal`, `unreal4`, `gns` | Acknowledgements per tick or timer | Not verified |
| `fivem`, `teamspeak3`, `mumble` | TCP, which has no cap | Not verified |
| `factorio`, `minetest` | A packet per block | Their caps already allow for it |

**Test:** `ProfileCap.DdnetMapDownloadLosesNoRequest`.

# Fifteen contradictions in the manual

**Found by** the model that listed the promises of 0.2.0.

**Cause.** A fact stood on two pages, and only one followed a change.

| Subject | Resolution |
|---|---|
| Loss in three cases | The promise stands. The README calls every other loss a bug. |
| Deliberate drops | `not_protected` never concerns a session, because the look-up comes first. The limits on a session's fragments are a known issue. |
| A push loses no packet | The promise stands. Its next sentence names a `block` rule and the cap as deliberate drops. |
| No eviction | The promise stands. The drop above 140% is a known issue, with `FullTableOfAnotherBranchKeepsEverySession`. |
| No address is banned | True of floods. Completed handshakes have limits per source. |
| Three verdicts | There are four. |
| `observe` forwards everything | It does: `block` rules and probe addresses only count there. |
| Evidence of an ended session | Stated once, in `docs/admission.md`. |
| Steps of activity | Both pages already said 0.6 timeouts. |
| Spoofed sessions with a profile | Impossible to exclude for a protocol without a token, so the statement names strong profiles. |
| `session_cap = "weak"` | It also applies the profile's cap. |
| Limits of a cluster with sites | A rule's rate per source applies at each filter. |
| The example with sites | It now has a /47, and two filters and trackers per site. `seawall init` accepts it. |
| Return to 6a3d1eb | The changelog names sites as an obstacle. |
| Removal of the package | It waits while the stop is refused, which keeps the last filter forwarding. |

**Cost.** None; no code changed.

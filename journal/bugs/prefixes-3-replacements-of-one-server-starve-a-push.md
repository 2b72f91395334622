# prefixes-3: edits that remove and add one server starve a push

**Found by:** a model tester (prefixes), in the fix of [hazards-2](hazards-2-small-import-skips-confirmation.md).

**Symptom:** The set lists 45,000 servers. A panel sends 20 edits per second, each with one address in both `remove` and `add`. A push that opens a port of their
prefix gets 503 after 20 s (3 of 4 pushes). This is a regression of fa17d5f, before which it took 0.25 s. Edits with `replace` do not delay it. Release 0.1.0 checks no sessions.

**Cause:** `needs_session_check` counts the two entries as two servers. The edit's summary thus starts with "servers: ", and it outdates the push's check as in
[hazards-1](hazards-1-edits-starve-a-push.md).

**Fix:** An edit that removes an address, in its canonical form, and adds one server at that address counts as an edit of one server.
A removal by name still counts as a second server, and so belongs to hazards-1.

**Test:** `KnownServerReplacementIssues.RemovalAndAdditionOfOneServerOutdatesNoPush`.

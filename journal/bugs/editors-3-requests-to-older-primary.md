# editors-3: two requests fail while the primary is not upgraded (open)

**Found by:** a model tester.

**Symptom:** With the primary on f719d86, `update-list` at an upgraded node gets "10 unexpected bytes follow the last field", and an import of bare ports gets
`unknown key "keep_profile"`. Nothing changes, and both work once the primary is upgraded.

**Cause:** The new fields are sent whatever the receiver's version (read, not confirmed).

**Fix:** None yet.

**Test:** None: it needs two releases.

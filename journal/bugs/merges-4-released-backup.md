# merges-4: 0.1.0's API servers are removed after a restore

**Found by:** a model tester (merges).

**Symptom:** `add-server` and `rules show` under 0.1.0; restore from that text, before or after the upgrade; push the
usual file. It reports "Servers removed: alice" without confirmation.

**Cause:** `open_rule_editor` takes any initial set without a log for one without edits. A backup of 0.1.0 has no
`[edited]` table, like a file written by hand.

**Fix:** The parser recognizes 0.1.0's output, which states every limit of format 1 and no other, and reads it as
`incomplete = true` above version 1. An initial set above version 1 is now stored with a log, so one without a log comes
from 0.1.0 and has unknown origins.

**Cost:** If 0.1.0 started from a handwritten file above version 1, the first push has the upgrade's guard too.

**Test:** `UnrecordedServerSurvivesARestore`, `test_an_initial_file_has_unknown_origins_only_if_it_is_a_released_backup`.

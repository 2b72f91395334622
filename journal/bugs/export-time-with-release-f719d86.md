# The export time breaks two session commands across releases

**Found by:** a model tester, at f700e313. A regression of c6a83bfb.

**Promise:** docs/sessions.md: an export can be imported, and the command reports its number of sessions.

**Symptom:** For an export of a site with tenants, `sessions import` into nodes of f719d86 exits with 1: `unknown parameter "export_time"`. The command of f719d86 imports the file.
`sessions export` of f719d86 reports 6 sessions for the 5 of a newer site with tenants; its file is complete. Both in 2 of 2 runs.

**Cause:** `run_import` sends `export_time` to any node. The earlier command counts on a header of two lines.

**Fix:** The time is part of the first line, so the header has two lines again. The earlier parser skips that line as a comment. The command sends `export_time` only to a node whose status declares a rule format with tenants.

**Tests:** `test_import_sends_no_export_time_to_a_release_without_tenants`, `ReturnsOnlyAStatedExportTime`.

**Cost:** One status request per import. Earlier releases no longer see the file's format number, which is unchanged.

# An export of a site without tenants shows earlier players to the first tenant

**Found by:** a model tester, at f700e313. 503db637 has it too.

**Promise:** docs/tenants.md: an import records the sessions that were exported before the assignment.

**Symptom:** A site without tenants is backed up and restored. A server gets its first tenant, and then the sessions are imported. The tenant sees all 5 earlier players
(3 of 3 runs). It sees none if another server had a tenant at the export.

**Cause:** `export_sessions` omits the export time without customers, as f719d86 does, and `import_sessions` records nothing for a file without that time.

**Fix:** Every export states its time. A file with `# start of sessions` and no time, as the command of f719d86 or 6a3d1eb writes it, counts as older than every assignment.

**Tests:** `test_an_import_after_an_assignment_reveals_no_player_of_the_previous_tenant[None]`, `ReturnsOnlyAStatedExportTime`.

**Cost:** Exports of equal tables differ in their first line.

**Later:** [Every import without a time](import-by-command-of-f719d86-reveals-earlier-players.md) counts as that old.

# An import by the command of f719d86 shows earlier players to a tenant

**Found by:** a model tester, at aa1b6bd6.

**Promise:** P8, and docs/sessions.md: a tenant that got a port after the export time is not shown the file's sessions on it.

**Symptom:** A server of tenant red has 5 sessions, which this release exports with their time. After a restore, the server goes to tenant green, and the command of f719d86 imports the file.
It exits with 0, and green lists all 5 sessions (2 of 2 runs). With this release's command, green lists none (2 of 2).

**Cause:** The earlier command skips the first line as a comment, and sends no `export_time`. `import_sessions` treats such a request like a handwritten file, and records nothing.

**Fix:** A request without `export_time` counts as older than every assignment. That replaces the parser's special time for a file with `# start of sessions`. The node also repeats its check after it has
established a batch, for an assignment whose scan preceded that.

**Test:** `test_an_import_without_an_export_time_reveals_no_player`.

**Cost:** A handwritten file must state a time, or its sessions appear to a tenant only after a sampled packet. At a site with customers, each batch waits once more until the node is current.

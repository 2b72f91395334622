# An import by the command of f719d86 shows earlier players to a tenant (open)

**Found by:** a model tester, at aa1b6bd6.

**Promise:** P8, and docs/sessions.md: a tenant that got a port after the export time is not shown the file's sessions on it.

**Symptom:** A server of tenant red has 5 sessions, which this release exports with their time. After a restore, the server goes to tenant green, and the command of f719d86 imports the file.
It exits with 0, and green lists all 5 sessions (2 of 2 runs). With this release's command, green lists none (2 of 2).

**Cause:** The earlier command skips the first line as a comment, and sends no `export_time`. `import_sessions` treats such a request like a handwritten file, and records nothing.

**Fix and test:** None yet. The command could state that a file is handwritten, so that a request without either statement counts as older than every assignment.

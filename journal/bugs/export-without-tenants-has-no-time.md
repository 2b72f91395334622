# An export of a site without tenants shows earlier players to the first tenant

**Found by:** a model tester, at f700e313. 503db637 has it too.

**Promise:** docs/tenants.md: an import records the sessions that were exported before the assignment.

**Symptom:** A site without tenants is backed up and restored. A server gets its first tenant, and then the sessions are imported. The tenant sees all 5 earlier players
(3 of 3 runs). It sees none if another server had a tenant at the export.

**Cause:** `export_sessions` omits the export time without customers, as f719d86 does, and `import_sessions` records nothing for a file without that time.

**Status:** Open when recorded.

# restarts-3: After any push, a rollback restored a server that an edit of 0.1.0 had removed

**Found by:** a model tester (restarts).

**Symptom:** `remove-server` under 0.1.0; upgrade; push a file without that server; roll back to a version before the removal.
The server was listed again without confirmation.

**Cause:** The first push ended the checks for unrecorded edits, although it had recorded no removal.

**Fix:** That of [restarts-1](restarts-1-rollback-after-a-copy.md). The rollback is refused and names the server.

**Test:** `test_an_older_version_restores_a_removed_server_only_with_confirmation`.

# epochs-4: a new copy does not remove the servers that a rollback to version 1 kept (open)

**Found by:** a model tester (epochs).

**Symptom:** Release 0.1.0 added servers. After the upgrade and `rules rollback 1`, a new `rules show` without one server was pushed, and
the server stayed (3 of 3 runs). The rollback's note says that the servers now count as edited, and `--servers replace` removes them.

**Cause:** The initial set has known origins, and the rollback restores that state. The kept servers then need permanent marks. The
test of [flaps-3](flaps-3-new-copy-keeps-servers.md) sends version 1 without a log, which the endpoint does only for later versions.

**Not fixed.** Without the marks, the next push of the original `rules.toml` would remove every server that 0.1.0 added, which is worse;
see `UnrecordedServerSurvivesARollbackToKnownOrigins`. A fix must keep the origins unknown across such a rollback. It was not built.

**Test:** `EditRecordTest.NewCopyRemovesAServerThatARollbackToVersion1Kept`, which is expected to fail.

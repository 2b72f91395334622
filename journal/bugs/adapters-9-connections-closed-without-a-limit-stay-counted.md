# adapters-9: connections that close while their limit is lifted stay counted

**Found by:** a model tester, on commit 503db637.

**Symptom:** With `source_max_connections = 1`, 30 addresses had one connection each. A push lifted the limit or closed the port, they disconnected, and
another push restored it. After one more login and logout each, a third to a half of them were refused with `source_connections`, although no connection was open.

**Cause:** `SourceNoticeCollector::add_notice` omits a FIN at a service that is closed or has no limit, and `SourceLimiter::check_connections` keeps such a
connection while it has a session (read, not confirmed).

**Fix:** Every connection is checked again under a new rule set, and is forgotten if its closing would not be reported.

**Test:** `ForgetsConnectionsWhoseClosingIsNotReported`.

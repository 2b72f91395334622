# ranges-2: a limit starts with an earlier session that had no cap

**Found by:** a model tester (ranges).

**Symptom:** A client had a strong TCP session. Its weak UDP session at the same server port started while a tracker was down. After that tracker's return,
the history listed the UDP session's `limit` for a period before that session.

**Cause:** The fix of [history-1](history-1-cause-before-its-session.md) bounded a cause by every session at its endpoint, whether or not that had the cause.
Release 0.1.0 lists no causes.

**Fix:** A tracker names the sessions of each cause in `clients`, and only these bound it.

**Test:** `test_limit_does_not_start_with_an_earlier_session_that_has_no_cap`.

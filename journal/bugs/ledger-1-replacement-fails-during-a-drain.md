# ledger-1 and ledger-2: the other filter failed during a drain or a stop

**Found by:** a model tester (core).

**Symptom:** One of two filters got SIGTERM, and the other was killed while it waited for the routers. It exited, and no packet passed
(ledger-1). A filter also returned 2 to 4 s late if a drain or a stop request was running (ledger-2).

**Cause:** The primary was asked only before the wait. The replacements were checked only after a complete drain, and only while no
request held the controller's mutex.

**Fix:** The waits for the primary and for the routers check the replacements, and end with a refusal if they have failed. After the
routers have moved, a filter asks the primary again, because the wait can be shorter than its own detection time.

**Cost:** One more request per drain. If the primary is lost during the wait, that request can take 4 s, and the first approval stands.
A crash in the last 100 ms before the stop is still undetected, like one just after it. Trackers do not ask again.

**Test:** `test_filter_returns_if_its_replacement_fails_during_the_wait` in `tests/system/test_drain_faults.py`.

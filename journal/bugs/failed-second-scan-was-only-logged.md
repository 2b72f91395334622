# A failed second scan of an assignment was only logged

**Found by:** a model tester, by reading ad264c5e.

**Symptom:** If the node loses its quorum between an assignment's activation and its second scan, the request succeeds. The sessions that started meanwhile are unrecorded, so the next tenant may see them.

**Cause:** `RuleChanger::submit_request` caught the error, and logged a warning.

**Partial fix:** The node makes three attempts, and then replies 503 with the remedy. No test in the suite covers it, because the fault must begin within milliseconds of the activation.
With two trackers paused 4 to 12 ms after the activation, a pause of 4 s gave 200 and one of 9.3 s gave that 503, in 2 of 2 runs each.

**Cost:** Such a request can take about 6 s longer.

**Fix:** The assignment itself records a filter of all flows, marked as pending. The only scan follows the activation, and a second version replaces the pending filters with its result.
The change log has the version of the server's last assignment, so that the primary ignores an older scan. A repeated request finds the pending filter and scans.

**Tests:** `AssignmentHidesEveryFlowUntilALaterScanIsRecorded`, `ScanKeepsTheFlowsThatWereImportedWhileItWasPending` and `test_a_repeated_request_records_the_scan_that_an_assignment_lacks`.

**Cost of that:** Two versions for every assignment, but one scan instead of two. After a 503 or a crash, the tenant sees only sampled sessions until an edit of that server.

**Also open:** Before ad264c5e, a session that started during the request appeared after its next refresh. It now needs a sampled packet. A refresh cannot be told from a new value without a packet,
as from a longer timeout class, so the earlier behaviour would reveal the previous tenant's players again.

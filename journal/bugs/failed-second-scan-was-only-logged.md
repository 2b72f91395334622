# A failed second scan of an assignment was only logged

**Found by:** a model tester, by reading ad264c5e.

**Symptom:** If the node loses its quorum between an assignment's activation and its second scan, the request succeeds. The sessions that started meanwhile are unrecorded, so the next tenant may see them.

**Cause:** `RuleChanger::submit_request` caught the error, and logged a warning.

**Partial fix:** The node makes three attempts, and then replies 503 with the remedy. No test in the suite covers it, because the fault must begin within milliseconds of the activation.
With two trackers paused 4 to 12 ms after the activation, a pause of 4 s gave 200 and one of 9.3 s gave that 503, in 2 of 2 runs each.

**Cost:** Such a request can take about 6 s longer.

**Open:** After that 503, or a crash of the node, the sessions are still unrecorded, and a repeated request scans nothing. To fail towards hiding, the assignment would have to carry a mark that hides every unsampled session
until a second version clears it. That changes the stored format, and adds a version to every assignment. It has not been tried.

**Also open:** Before ad264c5e, a session that started during the request appeared after its next refresh. It now needs a sampled packet. A refresh cannot be told from a new value without a packet,
as from a longer timeout class, so the earlier behaviour would reveal the previous tenant's players again.

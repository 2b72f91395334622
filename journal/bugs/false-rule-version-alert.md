# `SeawallRuleVersionsDiffer` fired for healthy nodes

**Found by:** a model tester (operator-9).

**Symptom:** With an edit every 2 s, it fired for up to 4 of 5 nodes.

**Cause:** It compared samples of different scrape times.

**Fix:** A node is compared with the highest version that another has had for a minute.

**Test:** `test_frequent_edits_between_the_scrapes_of_two_nodes_raise_no_alert`.

**Cost:** The alert fires a minute later.

# restores-2: one edit after a forced start without the data volumes replaces the rules (open)

**Found by:** a model tester (restores), in the fix of [manual-2](manual-2-disk-from-before-a-restore.md), which caused it and states it as a cost.

**Symptom:** Every node started without its `data`, and one filter was dead. The operator ran `cluster recover`, as `seawall status` advised, and a client added one server.
The nodes then got their `data` back one at a time. The site kept `rules.toml` with that one server, and lost its six servers and its block.
`rules rollback 8 --servers replace` brought them back. Before the fix they returned by themselves and the one edit was lost, unless its view was later than theirs.

**Cause:** Every forced recovery from `rules.toml` counts as a restore.

**Not fixed.** Both histories have confirmed changes. A fix needs the operator to say that a recovery is a restore.

**Test:** `test_an_edit_after_a_forced_start_without_the_data_volumes_erases_no_inventory`, an expected failure.

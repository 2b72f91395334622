# Interrupted and failed commands left something behind

**Found by:** a model tester, before this list was made.

**Symptom:** Ctrl-C left an export's temporary file, or a filter drained by an upgrade. `cluster add` on a full disk failed
but changed the roster. `rules show` to a full device exited with 0. An export that was cut at a line end was imported. Names
could hold control characters.

**Cause:** The commands had no signal handler, wrote the file after the roster, ignored a failed flush and did not check
names. An export had no end marker.

**Fix:** Commit a271927 fixed the flush and the names. Now `upgrade`, `cluster` and `sessions export` turn the first signal
into an error, which runs their clean-up. `cluster` writes the new file first and renames it last. The export command puts a
comment before and after the rows, and `import` refuses a file that has only the first. A notice in the version line did not
work, because 0.1.0 refuses any other text there.

**Test:** `test_a_hanging_restart_command_is_ended_and_its_node_returns`,
`test_an_addition_that_cannot_be_saved_changes_nothing_and_can_be_repeated`, `test_output_to_a_full_disk_fails_the_command`,
`test_export_returns_what_import_established` and `test_an_interrupted_export_leaves_only_the_earlier_file`.

**Cost:** A program that reads exports must skip comment lines after the header too.

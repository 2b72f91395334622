# options-1: `rules add-server` rejects an empty `--name`

**Found by:** a model tester (options). A regression of d645879; release 0.1.0 passes.

**Symptom:** `add-server ADDRESS SERVICE --name ""` exits with 2 and adds nothing. With `--replace`, it no longer removes the server's name, and an omitted `--name` keeps it.

**Cause:** `reject_empty_values` does not exempt this option, whose value is free text.

**Fix:** `add-server` accepts an empty `--name`. Other commands do not, because there it selects a node.

**Test:** `test_an_empty_name_removes_the_name_of_a_server`.

# skips-2: `rules import --rules ""` changes the cluster

**Found by:** a model tester (skips). Release 0.1.0 has it too.

**Symptom:** `--rules FILE` promises to print a file instead of changing the cluster. With an empty value, as from an unset shell variable, the command
edits the active rule set and exits with 0. With `--remove-others` it removed a listed server.

**Cause:** `add_import_command` tests whether the value is empty, not whether the option was given.

**Fix:** Every command rejects an empty option value or argument with exit code 2, except for `--payload`, `--tcp-flags`, `--author` and the
[`--name` of `add-server`](options-1-empty-server-name-is-rejected.md).

**Test:** `test_an_import_with_an_empty_rules_path_changes_no_active_rules`.

# options-3: `--author= --dry-run` changes the cluster

**Found by:** a model tester (options). Release 0.1.0 has it too.

**Symptom:** With an unset variable, `rules import FILE --remove-others --author="$NAME" --dry-run` removes servers from the active rule set and exits with 0.
`rules add-server ... --name= --dry-run` adds a server named `--dry-run`. `--author "" --dry-run` changes nothing.

**Cause:** CLI11 reads `--author=` as `--author`, and takes the next argument as its value. The [check for empty values](skips-2-import-with-an-empty-rules-path.md) therefore sees none.

**Fix:** An argument `--OPTION=` is split into the option and an empty value before parsing.

**Test:** `test_an_empty_value_after_an_equals_sign_does_not_consume_dry_run`.

# `coverage` crashed on a server with a mode of its own

**Found by:** a model tester (commands).

**Symptom:** `seawall coverage` died of SIGSEGV if a server in a `bypass` prefix had its own mode and running flows. In any other
prefix, the server's flows were counted under the prefix's mode, so an enforced prefix's sessions could outweigh its uncovered flows.

**Cause:** The report had a row for each prefix outside `bypass`, but chose the flows by the mode of their address.

**Fix:** An address with its own mode has its own row. Two other places read only the prefixes' modes, and now read the servers'
too: the note that a block drops nothing, and the line "Players are NOT protected" while a server enforces.

**Cost:** Under sampling, such a row is `unknown` until the command is repeated with `--address`.

**Tests:** `test_coverage_lists_a_server_with_its_own_mode_separately` and `test_block_note_follows_a_servers_own_mode` in
`tests/system/test_filter.py`, and `tests/unit/node/protection_test.cpp`.

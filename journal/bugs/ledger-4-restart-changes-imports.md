# A voter's restart changed the timeout class of imported sessions

**Found by:** a model tester (ledger), in the fix of [core-3](core-3-restart-during-a-class-move.md).

**Symptom:** A server was added with `tcp/7000@long`, and 100 sessions were then imported for it as `short`. After one voter's restart
all were `long`, and outlived their timeout.

**Cause:** Every starting voter repeated the scan for the last four rule sets, although it had ended before the import.

**Fix:** A voter keeps the last version for which it had nothing left to move in the file `timeout-classes`. It repeats the scan only if
its previous process had stored a later set. Without the file, as in the data of release 0.1.0, it repeats nothing.

**Cost:** At most one small write per second while the rules change. A voter that stops before its last scan, 3.5 s or more after such a
change, or that cannot write the file, still repeats the scan. That can raise the class of an import that was made meanwhile.

**Test:** `test_restart_keeps_the_class_of_an_import_after_a_move`. The tests of core-3 now also write the file that an interrupted scan leaves.

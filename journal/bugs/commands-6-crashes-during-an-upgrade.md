# commands-6, -7 and -8: upgrades missed crashes and an old build, and rollbacks stopped at a crash

**Found by:** a model tester (commands).

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| commands-6 | A build that crashed every 4 s reached all nodes, with exit code 0 | A warm restart is shorter than the 3 s for which a node may be unready | Each step and the final check compare `consecutive_crashes` of the upgraded nodes |
| commands-7 | A rollback of crashing nodes took 2 to 4 runs | Any failed request to a node that had just died ended it | A drain is repeated at the node's next process, and a rollback starts over if a node that it has yet to restore has exited |
| commands-8 | One node kept its build, with exit code 0 | A restart command names no build | The final check fails if a node has kept a build that another has left, and `--resume` repeats that node |

**Cost:** One unrelated crash of an upgraded node stops an upgrade; `--resume` continues it. A rollback starts over at most once per node, and may first
wait for `--timeout`.

**Test:** `tests/system/test_upgrade_crashes.py`.

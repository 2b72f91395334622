# gaps-3 and -4: the check for an unchanged build blamed a working restart command

**Found by:** a model tester (gaps).

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| gaps-3 | After an interrupted upgrade, every restart without a new build exited with 1 | The check compared with `previous_build`, which a new plan inherits for the rollback | It compares with `initial_build`, which only a plan with an equal restart command inherits |
| gaps-4 | `--resume` repaired one node per run | The check reopened only the first step | It reopens and names all of them |

**Cost:** One more field per step in `run/upgrade.json`; a plan without it uses `previous_build`. A new upgrade with another restart command that changes no
node's build reports the unfinished upgrade while the builds differ ([volumes-3](volumes-3-retry-with-an-edited-restart-command.md)).

**Tests:** `test_restart_after_an_unfinished_upgrade_succeeds_only_once_the_builds_are_equal` and `test_one_resume_repeats_every_node_that_kept_its_build`.

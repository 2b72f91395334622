# links-10: a transfer that changes the order of two ports gives the profile to the wrong one (open)

**Found by:** a model tester, on commit c9062db3. Commit 503db637 does not have it.

**Symptom:** A server moved from the primary port 25565 (`minecraft`) and 25575 to the primary port 25590 and 25580. `tcp/25580` got `minecraft`.

**Cause:** Since [the previous fix](sync-swapped-profiles.md), `find_former_service` ranks both lists by number, whichever port is the primary one. That is the
order that the manual states. No record says which listed port was the primary one (read, not confirmed).

**Fix:** None yet. With `--profile`, the listed port that has that profile identifies the former primary one.

**Test:** None in the suite. It showed in 3 of 3 runs. If the second port stays above the primary one, the settings are right.

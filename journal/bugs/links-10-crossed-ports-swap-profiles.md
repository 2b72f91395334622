# links-10: a transfer that changes the order of two ports gives the profile to the wrong one

**Found by:** a model tester, on commit c9062db3. Commit 503db637 does not have it.

**Symptom:** A server moved from the primary port 25565 (`minecraft`) and 25575 to the primary port 25590 and 25580. `tcp/25580` got `minecraft`.

**Cause:** Since [the previous fix](sync-swapped-profiles.md), `find_former_service` ranks both lists by number, whichever port is the primary one. That is the
order that the manual states. No record says which listed port was the primary one (read, not confirmed).

**Fix:** The new primary port continues the listed port that has the egg's profile. Without `--profile` it continues the lowest former port, as in 503db637, which is wrong if a lower port was no primary one.

**Test:** `test_a_profile_stays_with_the_primary_port`.

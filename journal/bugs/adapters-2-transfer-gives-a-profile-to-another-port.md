# adapters-2: a transfer gives the profile of the game to another port (open)

**Found by:** a model tester, on commit 503db637.

**Symptom:** A server with the primary port 25565 (`minecraft`) and a second port 8123 moved to 25570 and 8128. `tcp/8128` got `minecraft`. The manual says
that the new ports take the settings of the former ones in ascending order.

**Cause:** `find_former_service` ranks the new primary port first, but the vacated ports by number alone (read, not confirmed).

**Fix:** None yet. Both lists need the same order, or the former primary port must be recorded.

**Test:** None in the suite. It showed in 4 of 4 runs. With a second port above the primary one, the settings are right.

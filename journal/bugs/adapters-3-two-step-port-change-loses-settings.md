# adapters-3: a change of the primary port in several steps loses its settings (open)

**Found by:** a model tester, on commit 503db637.

**Symptom:** A server with `udp/27015:source` and `tcp/27015@long` got a further allocation, which became the primary one, and then lost the former. With a
sync after each step, it ended with neither the profile nor the timeout, and no note.

**Cause:** `find_former_service` inherits only from ports that are vacated in the same run, and the rule set does not record the primary port (read, not
confirmed).

**Fix:** None yet. Recording the primary port would also fix adapters-2.

**Test:** None in the suite. It showed in 3 of 3 runs. With one sync after all steps, the settings stay.

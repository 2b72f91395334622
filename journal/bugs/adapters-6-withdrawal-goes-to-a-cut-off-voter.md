# adapters-6: without a quorum, a withdrawal goes only to a voter that is cut off (open)

**Found by:** a model tester, on commit 503db637.

**Symptom:** The first two trackers reached only the router, where the command ran. The third kept a blackhole, because the filters had no quorum. `upstream
withdraw` exited with 0 and a note that two voters had not confirmed, also when repeated. `upstream list` showed the blackhole as ended, and the provider kept
it.

**Cause:** Without a ready voter, `send_upstream_command` chooses the lowest id, and only that voter passes the change on, although the command reaches all
three (read, not confirmed).

**Fix:** None yet. The command could send the changed records to each voter that it reaches.

**Test:** None in the suite. It showed in 3 of 3 runs behind BIRD. With the last two trackers cut off instead, the withdrawal works.

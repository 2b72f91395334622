# restarts-6: under a primary of release 0.1.0, idle sessions whose class changed do not expire

**Found by:** a model tester (restarts).

**Symptom:** In an unfinished upgrade, one backup voter ran the current build and all other nodes ran release 0.1.0. An edit moved a service
from a 5 s timeout class to a 4 s class. Its idle session was still listed, with the old class, when the run ended 40 s later (2 of 2 runs).
The session of an unchanged service was gone after 10 s. With release 0.1.0 on every node, both were.

**Cause:** `TimeoutClassUpdater` submits each session that has the old class, and scans again until it
finds none. The old primary keeps the class and takes each submission as a refresh.

**Fix:** While the primary has wire version 1, the updater submits only sessions whose new timeout is longer. The others expire by the class
that they have, as in release 0.1.0, and those that remain move once the primary is upgraded. With the released program as the primary, the
session above was gone after 10 s, and one with a timeout of 90 s moved to the 4 s class after the upgrade.

**Limit:** A session that awaits a longer class is still refreshed until the primary is upgraded; it then moves and expires (run with 5 s and
12 s). The old primary changes a class only with a higher proof. Ending the refreshes after one new timeout was rejected: each refresh covers
0.3 to 0.5 of the old timeout, during which no node reports a packet, so no voter can tell an idle session from a sparse one. The sparse one
would expire before its service's timeout.

**Test:** `tests/unit/node/timeout_class_updater_test.cpp`. Its `ExpiresAnIdleSessionThatAwaitsALongerClass` shows the limit, and is expected to fail.
The test suite has no program of release 0.1.0, so a node of wire version 1 imitates that primary's decision.
To reproduce the symptom, start a site of that release with
`timeouts = {short = "4s", custom1 = "5s"}` and the services `tcp/1@custom1` and `tcp/2@custom1`. Restart one backup voter with the current
build, import a session for each service, run `rules add-server ADDRESS tcp/1@custom1 tcp/2@short --replace`, and repeat `sessions list`.

# restarts-6: under a primary of release 0.1.0, idle sessions whose class changed do not expire

**Found by:** a model tester (restarts).

**Symptom:** In an unfinished upgrade, one backup voter ran the current build and all other nodes ran release 0.1.0. An edit moved a service
from a 5 s timeout class to a 4 s class. Its idle session was still listed, with the old class, when the run ended 40 s later (2 of 2 runs).
The session of an unchanged service was gone after 10 s. With release 0.1.0 on every node, both were.

**Cause (inferred from the code, not traced):** `TimeoutClassUpdater` submits each session that has the old class, and scans again until it
finds none. The old primary keeps the class and takes each submission as a refresh.

**Fix:** Open; none was attempted. The primary is upgraded last, so finish an upgrade before changing classes. By the inferred cause, the
sessions expire once the primary is upgraded; this was not run.

**Test:** None, because the test suite has no program of release 0.1.0. To reproduce it, start a site of that release with
`timeouts = {short = "4s", custom1 = "5s"}` and the services `tcp/1@custom1` and `tcp/2@custom1`. Restart one backup voter with the current
build, import a session for each service, run `rules add-server ADDRESS tcp/1@custom1 tcp/2@short --replace`, and repeat `sessions list`.

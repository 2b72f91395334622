# first-5: under a primary of release 0.1.0, no push at a newer node repairs the loss of every rule file (open)

**Found by:** a model tester (first), in one run without a control.

**Symptom:** The trackers ran release 0.1.0 and the filters a newer one. All restarted without rule files. A push at a filter and
`seawall rules push` failed with 409, "version 3, not the expected 0", and the filters stayed `down`.

**Cause:** A node without rules pushes with expected version 0, so that the primary decides whether every set is lost. A primary of release
0.1.0 only compares that number with its log's version. Before [manual-1](manual-1-push-during-a-restore.md) was fixed, the push got 503.

**Not fixed.** No fix was attempted. Naming the log's version instead would bring back manual-1. By the code, a push at a node of
release 0.1.0 repairs the site, and so does one after the trackers' upgrade; neither was run.

**Test:** `FirstPush.ReplacesALostSetUnderAReleasedPrimary`, expected to fail. Voters of wire version 1 imitate that release's comparison.
The same push succeeds once they are upgraded.

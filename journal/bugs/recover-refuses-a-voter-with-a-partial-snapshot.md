# `cluster recover` refuses a voter whose partial snapshot exceeds its image (open)

**Found by:** a model tester, at aa1b6bd6. A regression of d20178ac, which brings back [this bug](voter-lost-its-only-donor.md) for larger snapshots.

**Promise:** docs/backup.md: if the data of one voter remains, `seawall cluster recover` starts the site with it.

**Symptom:** A site restarts. tracker-1 reads an image of 49,999 sessions, and has loaded about 205,000 of 300,000 from tracker-2 when the other two voters lose their disks.
`cluster recover` exits with 1: "no voter has a table to recover", and advises a restore. Every node stays `down` (3 of 3 runs).

**Controls:** After a restart of tracker-1, the command recovers the 49,999 sessions (2 of 2). So it does without a restart with a build from before d20178ac (2 of 2).
If tracker-3 keeps its older image, the command succeeds (3 of 3).

**Cause:** From the code: `DeferredImage::update_replaced_image` counts the partial snapshot as a holder, so the image is never read again. The partial table has no version, so no recovery can start from it.

**Workaround:** Restart the voter. That loses the partial snapshot's other sessions.

**Fix and test:** None yet.

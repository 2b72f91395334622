# `voter = false` during a restart of the site lost the voter's image

**Found by:** a model tester, from reading the code.

**Symptom:** Only tracker-3 had an image, and it started with `voter = false` after a stop of the whole site. The site
became `ready` with no session in 3 of 3 runs, and likewise with the edit in every node's file. In 1 of the 3 runs the
session was still missing after the flag was corrected and the site restarted.

**Cause:** Only a node that votes according to `cluster.toml` reads its image. The flag was compared with the replicated
roster alone, which this node would have found in the image. It answered the recovery with an empty table, and the other
voters took that for an empty disk.

**Fix:** A node without a vote reads the first record of its image, if it has one, and refuses to start if the roster
there lists its id as a voter. The recovery then waits as for any absent voter. The roster file cannot serve for this
check, because it may not exist until the roster changes. Marking the image as unreadable was rejected: two older images
would then suffice for a recovery.

**Test:** `test_a_voter_with_an_image_refuses_to_start_as_a_non_voter` in `tests/system/test_durability.py`.

**Cost:** A voter that is removed and added again without a vote, under the same name and id, needs its old image removed.

**Limit:** If the other voters have neither an image nor a roster file and their `cluster.toml` has the same edit, they
do not wait: in one run they were `degraded` without sessions until the flag was corrected.
The refusing node's image stays on disk.

**Unreadable image:** The check first ignored an I/O error, so the node started. It now refuses if the image exists and cannot
be read. Test: `test_a_voter_with_an_unreadable_image_refuses_to_start_as_a_non_voter`.

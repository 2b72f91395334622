# hazards-3: a repeated push is refused after one of its timed blocks was extended

**Found by:** a model tester (hazards), in a check of recorded requests for one serial order.

**Symptom:** A copy from `rules show` with two timed blocks is pushed, and `rules block` extends the first. The same push then gets 409, "that number is already
in use for other content" (4 of 4 runs; 0 of 2 without the extension). The rules stay correct. The code before a401b6a does the same, and release 0.1.0 has no timed blocks.

**Cause:** The edit replaces the rule at its index, but `merge_items` appends a kept edit after the file's rules. The test for a repetition, `merged == spec_`, compared their order.

**Fix:** That comparison ignores the indexes of the timed blocks that edits set. The order of the file's other rules still counts.

**Test:** `RepeatedPushTest.RepeatedPushSucceedsAfterABlockIsExtended`.

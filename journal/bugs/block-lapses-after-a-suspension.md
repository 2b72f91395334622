# A block's diversion does not return at the end of `upstream withdraw --for`

**Found by** a model tester. 503db637 has it too.

**Symptom.** A block for every server has diverted an on-demand address. After `upstream withdraw --all --for 3s`, the blocked player's data still arrived 20 s later.
3 of 3 runs; without the withdrawal, none arrived.

**Cause.** `Controller::check_blocks` scans at the end of a manual diversion, but not at a `suspension_end`. Its next scan is up to half a `diversion_hold` away, 150 s by default.

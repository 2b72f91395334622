# A sync gave the game's profile to another port

**Found by** a model tester.

**Symptom.** A server moved from 25565 and 8123 to 25570 and 8128, and 8128 got the profile `minecraft`.

**Cause.** The new ports were ranked with the primary one first, and the former ones by number.

**Fix.** The port with the egg's `--profile` is the former primary one. Ranking both lists by number, which was tried first, only moved the bug to other port orders. Without the option the bug remains.

**Test.** `test_a_profile_stays_with_the_primary_port`.

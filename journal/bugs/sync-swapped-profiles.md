# A sync gave the game's profile to another port

**Found by** a model tester.

**Symptom.** A server moved from 25565 and 8123 to 25570 and 8128, and 8128 got the profile `minecraft`.

**Cause.** The new ports were ranked with the primary one first, and the former ones by number.

**Fix.** Both are ranked by number if there are equally many, as the manual says.

**Test.** `test_a_profile_stays_with_the_primary_port`.

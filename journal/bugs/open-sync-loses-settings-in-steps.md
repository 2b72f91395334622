# Open: a port that is replaced over several syncs loses its settings

**Found by** a model tester.

**Symptom.** A customer adds an allocation, makes it primary and deletes the old one. The profile and the timeout that the operator gave the old port end.

**Cause.** No record says which listed port was the primary one.

**Fix.** None. Giving the settings of any removed port to the primary one would give it the profile of a removed voice or query port.

**Test.** `test_a_profile_follows_a_primary_port_that_changes_in_several_runs` is expected to fail.

# routing-6: a crash undid a confirmed announcement or withdrawal

**Found by:** a model tester (routing).

**Symptom:** A withdrawn blackhole returned after the trackers were killed within a second of the reply.

**Cause:** The set was written only by a loop, once per second.

**Fix:** A command has every tracker write the set before it confirms, and fails if no voter has. The policy's changes wait for no disk, because the narrowing of a rule must not.

**Test:** `test_commands_are_durable_and_a_cut_tracker_keeps_no_rule`.

**Cost:** Two synchronous file replacements in turn per command.

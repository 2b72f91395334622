# forced-2: the removal of a shared address skipped the confirmation

**Found by:** a model tester (forced), in the fix of [prefixes-3](prefixes-3-replacements-of-one-server-starve-a-push.md).

**Symptom:** Four servers share an address and have 200 sessions. An edit removes the address and adds one server there, which closes the ports of all four to new flows.
It applies without `confirm=1` (2 of 2 runs). The same edit with the four names gets 409. This is a regression of cb35fd6: 10a0999 refuses both.
An edit that only removes the address is unchecked in both builds. Release 0.1.0 asks for no confirmation.

**Cause:** `needs_session_check` counts an address as one server, however many share it.

**Fix:** An edit that removes an address with several servers has its sessions checked, with or without an addition. The node decides that by the set
that it runs. If only the primary's newer set shares the address, the primary answers that the check is outdated, and the node then makes one.

**Cost:** Such a removal waits for a check of the sessions, needs a node that is `ready`, and can outdate a push's check as in [hazards-1](hazards-1-edits-starve-a-push.md).

**Tests:** `test_replacing_the_servers_of_a_shared_address_needs_confirmation` and `RuleBatchTest.PrimaryAppliesNoUncheckedRemovalOfASharedAddress`.

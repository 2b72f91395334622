# forced-2: the removal of a shared address skips the confirmation (open)

**Found by:** a model tester (forced), in the fix of [prefixes-3](prefixes-3-replacements-of-one-server-starve-a-push.md).

**Symptom:** Four servers share an address and have 200 sessions. An edit removes the address and adds one server there, which closes the ports of all four to new flows.
It applies without `confirm=1` (2 of 2 runs). The same edit with the four names gets 409. This is a regression of cb35fd6: 10a0999 refuses both.
An edit that only removes the address is unchecked in both builds. Release 0.1.0 asks for no confirmation.

**Cause:** `needs_session_check` counts an address as one server, however many share it.

**Not fixed:** No fix has been tried. The check could count the servers that the edit's plan removes or changes.

**Test:** `test_replacing_the_servers_of_a_shared_address_needs_confirmation` is expected to fail.

**Why the change stays:** A removal alone was already unchecked, whereas prefixes-3 blocked pushes in plain use.

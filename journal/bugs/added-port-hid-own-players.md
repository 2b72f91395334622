# An added port hid the tenant's own players

**Found by** a model tester. After a port was added to a server, its tenant listed 0 of its 20 sessions.

**Cause.** A gained port restarted the assignment of the whole server, so the sessions on its other ports became former flows.

**Fix.** The edit records the gained ports with their own time and flow filter in `Customer::later_assignments`. A new tenant, or a change of all ports, starts anew.

**Tests.** `test_an_added_port_and_a_restore_hide_no_own_player` and `AddedPortKeepsTheAssignmentOfTheOthers`.

**Cost.** One record per addition. The 33rd replaces them all by one for the whole server, and so still hides idle players until a packet of theirs is sampled.

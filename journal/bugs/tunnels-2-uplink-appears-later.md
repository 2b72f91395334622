# tunnels-2: `tunnels` failed while the uplink device did not exist

**Found by:** a model tester (tunnels). A regression of bd216c4.

**Symptom:** With an uplink that appears late at boot, such as PPP, `create` and `divert` failed, so the traffic was not filtered when it appeared.

**Cause:** `discard_forged_copies` read the uplink's MAC address, and `set -e` ended the script when there was none.

**Fix:** That step is omitted for a missing device, as for one that is not Ethernet. It only matters for a mirror of the uplink.

**Test:** `test_an_uplink_that_appears_after_divert_is_diverted` failed before the fix.

The same tester found that the script of 5d781e5, which was never released, leaves policy rules of priority 1 behind (tunnels-4). The current script does
not remove them; a reboot does.

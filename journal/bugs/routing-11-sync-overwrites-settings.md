# routing-11: a sync overwrote the operator's settings

**Found by:** a model tester (routing).

**Symptom:** A run undid a timeout on a node's host service, the settings of a server with two addresses, and a profile where `--profile`
named the egg. A change of the primary port lost its profile and timeout.

**Cause:** Settings were looked up by port alone, limits came from the first address, and options took precedence.

**Fix:** `listed_settings.h`: a listed setting, by address and port, takes precedence over an option. When the primary port changes, the new ports
continue the vacated ones in ascending order, because the rule set does not record which port was the primary one.

**Test:** `test_the_settings_of_the_operator_stay`.

**Cost:** A changed `--profile` does not replace a profile that an earlier run has set.

# Open: data of a previous owner, and two smaller bugs of tenants

**Found by** a model tester. Each test of `tests/system/test_tenant_isolation.py` shows one, and is expected to fail.

| Bug | How it shows | Cause |
|---|---|---|
| tenants-1 | A tenant sees the previous tenant's players after a longer class, a shorter timeout, a fault or a restore | `make_activity_test` infers the last packet from a session's value, the timeouts and the wall clock |
| tenants-8 | A removed neighbour's traffic and attack count for the server that remains | `find_listed_server` gives the only server of an address all its ports |
| tenants-9 | A new tenant gets the last second of the previous one's attack | `build_traffic_report` gives the whole window to the current owner |
| tenants-10 | `--replace` takes one of a customer's two addresses without `--confirm` | The hazard needs the name to lose every address |
| tenants-6, operator-8 | After a rollback, the earlier release fails on the rule history | It decodes every file, also those of a newer format |
| tenants-7 | A filter's restart loses up to 250 ms of each server's traffic, and all but 10 s while the voters are down | The first reading compares owners with no rule set, and a stop saves two slices |

**Draft:** `experiments/tenant_isolation.patch` has fixes and tests for these bugs. It has never been compiled. It shows a player who was connected at an
assignment only after a sampled packet, so a nearly idle one may never appear.

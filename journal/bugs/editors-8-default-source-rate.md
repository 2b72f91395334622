# editors-8: lowering an unset source rate needed no confirmation

**Found by:** a model tester.

**Symptom:** A push set `source_flows_per_minute` to 1 without `--confirm`, unless the old file stated a value.

**Cause:** The check skipped an old value of 0, which leaves the rate to the profile.

**Fix:** It compares with the highest rate that the profiles of the affected services allow.

**Test:** `HazardsTest.CompareANewSourceRateWithThatOfTheProfiles`.

**Cost:** One pass over the servers for each changed set of limits.

# editors-5: JSON feeds with descriptive members were refused

**Found by:** a model tester.

**Symptom:** Feeds were refused if a prefix had its network and mask beside it, if one key had addresses with ports, or if a host name started like an address.

**Cause:** The check for a network stated by its size ignored a complete prefix in the same object, and each string that resembled an address had to be an entry.

**Fix:** The size check applies per object, and a mask is no entry. A host name is ignored. So is an address with a port, unless its key also has entries.

**Test:** `PrefixListForms.IgnoresJsonMembersThatDescribeAnEntry`.

**Cost:** One hash per distinct key that has an address.

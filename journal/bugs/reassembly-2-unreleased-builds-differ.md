# reassembly-2: two unreleased builds cannot run in one cluster

**Found by:** a model tester (reassembly).

**Symptom:** A rolling upgrade from 5d781e5 stopped at the first filter, which stayed `down` and logged "truncated data". Upgrades from release 0.1.0 and back passed.

**Cause:** 61c6e39 added a field to `Reply` within version 2 of the replication message, which no release has yet.

**Not changed:** Only released versions stay compatible, and `docs/formats.md` now says so. A site on an unreleased build must be stopped as a whole for this upgrade.

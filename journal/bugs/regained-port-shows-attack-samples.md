# A tenant that regained a port saw the attack samples of the tenant in between

**Found by** a model tester, as a known issue of 7d647803.

**Symptom.** A port goes to another tenant and returns within the window of a traffic report. The first tenant's event can include the samples of that time.

**Cause.** `build_traffic_report` compared only the owners in the oldest and the newest rule set of the window.

**Fix.** It also omits a service if the assignment time of a sampled port differs between the two.

**Test.** `OmitsAServiceThatItsTenantRegainedDuringTheWindow`.

**Cost.** Two look-ups per sample of a tenant's service, only in a window with a rule change. Times are whole seconds, so three assignments of one port within one second are not covered.

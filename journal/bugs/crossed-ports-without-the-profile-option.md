# Without `--profile`, a sync gives the primary port's profile to another port

**Found by** a model tester. A regression of c9062db3; 503db637 passes.

**Symptom.** The operator has set `tcp/25565:minecraft` on a server that also has port 25575. It moves to the primary port 25590 and to 25580, and `tcp/25580` gets the profile.
3 of 3 runs; with 25595 instead of 25580, the primary port gets it.

**Cause.** `find_former_service` pairs equally many ports in ascending order. f8bc8a19 identifies the former primary port only by the egg's `--profile`, and its test passes that option in both runs.

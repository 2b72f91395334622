# A rule change is checked slowly on busy cores

**Found by** a model tester, in a record check on a loaded host. 0.2.0 is alike.

**Symptom.** Beside 24 busy processes a push takes 2 to 15 s, and took 29 s once. With `--confirm` it takes 0.5 s.

**Cause,** from the code: the scan joins its three threads of nice 19, which starve.

**State.** Open. At normal priority, four scanning threads would compete with the replication thread, whose delay withdraws a filter.

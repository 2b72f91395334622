# U2: a filter left `ready` once in the clock-drift scenario (open)

**Found by:** continuous integration.

**Symptom:** At 37.5 s, while no clock was drifting, one of four filters left `ready`. No packet was lost, no session expired
early or late, and the lab recorded no stall of 40 ms. The run's added delay was unusual: 6.5 ms at the 99th percentile and
at most 49.6 ms, at 1,550 packets per second.

**Cause:** unknown, because the nodes' logs were not kept. The scenario then passed 60 of 60 runs, with two or three labs and
compilers on each set of four cores. The delays suggest that the host did not schedule the virtual CPUs: 40 ms in total ends
a BFD session, and the lab sees only a delay of that length on one CPU. Reading excluded a step of the simulated clock, whose
error is continuous, and the loading of hints, which follows only a withdrawal.

**Fix:** none. A failing scenario test now prints the nodes' health changes and slow iterations, which tell a BFD timeout
from an expired lease.

**Test:** `test_clock_drift` is unchanged, and is marked as expected to fail only if a withdrawal is its sole problem.

**A withdrawal with a measured cause:** On 435f729, `test_fault_scenario[primary-failure]` was invalid once, because a filter left `ready` during the setup.
The lab recorded a machine stall of 74 ms, above the BFD detection time. Compilers and five leaked nodes of another run shared the machine.
The unchanged test then passed 15 of 15 runs on 10a0999.
On 8119387, `test_rotations_under_load_lose_no_packet` was invalid in the same way on an otherwise idle machine, with a stall of 51 ms and no lost packet.
Both tests have the mark of `test_clock_drift`, which was invalid in that run too.

# Check of the steal-free clock

Commits 6f460bbd, 88ac19cc and 11a1ba90 ([design](steal-free-clock.md)), checked by a model tester who did not write them.

**Verdict: accept with the named changes.** The product can no longer hide its own stalls, except for the 10 ms below. The suite is not yet as
strict about thread starvation: the heartbeats mask it, and the two tests that run without them are excused by almost any steal time.

## Named changes

1. **Excuse a `kernel_clock` test only after one stall.** The threshold is 0.04 CPU-seconds summed over all cores and the whole test, which is
   0.03% of 35 s on 4 cores. Every cluster run of this check had over 2 CPU-seconds. Require one core's steal time to rise by 40 ms within a short
   sample. The user-space mutant gave `xfailed` there (6.7% steal, of which the clock excluded 0.01 s in the next test).
2. **Bound the losses in `test_stalls.py` per case.** A pause of one node lost nothing in two runs, but may lose for 3.5 s under the limits meant for
   all nodes. Assert no loss period there, and at most `STALL_COUNT` for all nodes (measured: 12).
3. **Restore two assertions.** Assert `removal_count == 1` in `test_lab_agents.py`, and show somewhere that `failover_packets_lost` can exceed 0,
   because four scenarios expect 0. Run `CustomersAndTokensWaitForTheEndOfAnUpgrade` with formats 2 and 3.
4. **Update the docs.** The README's known issue still describes the removed mark, and docs/checker.md does not say that excluded stalls are not counted.

## Mutants

Each filter's worker blocks every 10 s during `test_promises_hold_under_faults`, on 4 cores. Declared stalls stop all cores for 30% of the time.

| Block | Clock | Steal | Result | Violations of `p1-stays-ready` |
|---|---|---|---|---|
| None, BPF programs loaded | Steal-free, without and with declared stalls | 1.9%, 5.2% | 2 of 2 passed | 0, 0 |
| BPF softirq, 144 to 175 ms | Kernel's | Under 3% | 3 of 3 failed | 5, 4, 5 |
| BPF softirq, 151 to 168 ms | Steal-free | Under 3% | 3 of 3 failed | 6, 4, 4 |
| BPF softirq, 138 to 183 ms | Steal-free | 1.5%, 6.0% | 2 of 2 failed | 0, 3 |
| BPF softirq, 149 to 178 ms | Steal-free, declared stalls | 3.3% | Failed | 9 |
| User space, 150 ms | Steal-free | 2.5% | Failed | 4 |

The worker saw each softirq 2 to 11 ms shorter than it was, without declared stalls. The run with 0 had blocks of at most 144 ms, seen as 129 to 138 ms,
and failed only `p1-stops-keep-service`. The user-space mutant also failed `primary-failure`.

| Probe | Kernel's clock | Steal-free clock |
|---|---|---|
| Worst lateness of a FIFO 2 thread beside a spinning FIFO 1 and a normal thread | 54 ms | 53 ms |
| 40 softirqs of 20 ms: time seen | 0.901 of 0.902 s | 0.870 of 0.891 s |
| Worst and p99 lateness of a normal thread beside three spinning ones | 13.3 and 4.0 ms | **2.3 and 1.3 ms** |
| Worst lateness on another core during a long softirq | 0.3 ms | 12 ms |
| CPU time of a spinning thread per second of the clock, under declared stalls of single cores | | 0.92 s |

## The six conditions of the first check

| Condition | Verdict |
|---|---|
| 1. Exclude only the host's time | Met. A stall in the kernel can still shrink by 10 ms, plus the core's steal time of the 50 ms before it. The clock's 7 tests pass. |
| 2. No deadlock, and a timeout | Met. The cores are locked (8 of 8 concurrent starts ended), a hold lasts at most 10 s, and the lag is at most 600 s per test or module. The whole suite has no timeout. |
| 3. Stalls that the product sees | Met with change 2. Whole nodes are paused, not cores, so a pause of a single thread is not covered. |
| 4. Reports and docs | Reports met; docs with change 4 |
| 5. A run on the kernel's clock | **Not met** until change 1. The fix of the slow filter was not part of this check. |
| 6. Children keep the clock | Met: `execve` and `posix_spawn` restore the variables |

## Minor defects

- **The clock can go backwards around a suspension:** by 119 ms and by 0.4 microseconds in 50 suspensions under declared stalls, and never in 23 million
  readings without one. By reading, the limit is infinite until the first grant is published, and the thread that publishes it can be stalled. That is
  between tests, so only the pytest worker should see it.
- By reading, without `--dist loadgroup` no test's name has `@`, so the clock jumps between tests while a module's fixture runs.
- By reading, declared stalls do not excuse a `kernel_clock` test.
- No run of this check met long stalls of the host: the clock excluded at most 0.35 s beside up to 10 CPU-seconds of steal time. Only declared stalls
  showed that it prevents false failures.

## Other test changes, by reading

| Change | As strict as before? |
|---|---|
| `removal_count >= 1` for `failover_packets_lost > 0` | No: any withdrawal satisfies it. The old assertion was wrong, because it required a loss. Change 3. |
| Seeded `random` | Yes for each run, but runs no longer vary. Module fixtures and child processes are not seeded by it. |
| `STEAL_SENSITIVE_TESTS` removed | Stricter |
| The `kernel_clock` mark | It weakens no existing test, because both scenarios also run unexcused on the steal-free clock. Change 1. |
| 88ac19cc: total loss time for no drops after recovery | No: a short loss long after a pause passes. The old assertion was wrong. Change 2. |
| ba3ddb77 | Yes, and the negotiation has one more case. Only the refusal of customers for format 2 lost its test. Change 3. |
| 9c778e3b | Yes: additions, and one format number that follows the product. The new hash was not recomputed with f719d86. |

## Second check

Commits 5e9691a6, 8b2333b4, 55198a77 and d6add639, checked by a second model tester who did not write them.

**Verdict: reject the proof by absent busy ticks; accept the rest with a documented limit.** The product can again hide stalls, in two ways.

1. **A softirq on an idle core is excluded whole.** An idle core's tick is stopped, so `/proc/stat` shows no busy time for a softirq that an interrupt
   starts there. A probe let an `htb` timer release a broadcast to BPF filters that ran for about 180 ms, during 45 ms of sleep.
   In the samples with at most 10 ms of busy time, this clock showed 45 to 67 ms (14 samples, two without steal time), and the clock of the first check
   181 to 195 ms (13 samples). Require steal time for every exclusion, and add the case to `check_clock.py`.
2. **A hold also shortens the product's stalls on the other cores.** The user-space mutant passed under heavy steal time. docs/testing.md names only
   CPU capacity; it must also name stalls and latencies. A pass with a large excluded share is weaker evidence than one without.

| Block in `test_promises_hold_under_faults` | Seen as | Steal | Excluded | Result |
|---|---|---|---|---|
| None, BPF programs loaded | | 43% | 24 of 66 s | Passed |
| BPF softirq in the worker's own `sendto`, 170 to 403 ms | 140 to 372 ms | 39%, 41% | 25 of 73 s, 24 of 67 s | 2 of 2 failed; 7 and 6 violations of `p1-stays-ready` |
| User space, 150 ms | 75 to 113 ms | 36%, 41% | 19 of 62 s, 21 of 64 s | **2 of 2 passed** |

No mutant ran on a quiet host. The control is the first evidence in these checks that the clock prevents false failures under real steal time.
The clock's 7 tests pass.

**The four named changes were made** (by reading; their tests were not run). Change 1 also excuses 5% steal time for 5 s. Since 8b2333b4 both tests of
the slow filter accept any failed assertion, so no overload test on the kernel's clock can fail, and condition 5 is met only for latency.

**No hang and no new false failure was seen** in five cluster runs. By reading, the wait for a quiet host ends, and happens only while the clock is
suspended and no module's fixture runs. Its lock has no timeout, so a worker can wait longer than the documented 15 minutes. One worker does not
use that wait, so it was not run.

## Check of the marks after a pause

A model tester who did not write 17fe8776 and e2103717 found them **less strict**, even without steal time. `INVALID_VERDICT` accepts any number of failed checks and unmet
expectations near a stall. `EXAMPLE` sees only the first and last violation of each episode, so those between them are excused unseen. Neither is corrected yet.

# Parallel system tests and sanitizer runs

## Parallel system tests

`scripts/test` took 21 minutes on 32 cores, 14.7 of them in pytest. Most of that is waiting: the scenarios run in real
time on about two cores. They also have real-time limits, so they cannot simply share cores.

| Option | pytest's time | Result |
|---|---|---|
| Serial | 882 s | |
| Shorter scenarios | | Rejected: it weakens the tests |
| xdist's default distribution | | Rejected unbuilt: it sends consecutive tests in chunks, and the five 68 s scenarios are adjacent |
| One test at a time, 5 workers of 4 cores | 233 s | The long scenarios came last, and left workers idle |
| The same with the long tests first | 197 s | Chosen. It also had 28 more tests. |

Both parallel figures are from cores that compilers also used. Each worker has a network namespace instead of a port
range, because the lab and the tests choose free ports at random, and a restarting node's port is free for a moment.

Busy cores and other machines exposed three defects that the serial run on a quiet machine had hidden:

| Symptom | Cause | Fix |
|---|---|---|
| A stop of the whole cluster lost every session | A voter's first image is paced, and a stop discarded it | A stopping voter finishes its image |
| The Teeworlds client timed out, 2 of 2 runs on busy cores | At nice 10, its first software-rendered frame took over 10 s | Normal priority; the nodes and BIRD are above it anyway |
| `Address already in use` at a restart | On that machine the ephemeral ports start at 16384, not 32768 | The port choice reads the range |

That left 20 blocks of ports there, and quick tests used them all up, because the probe took a port in `TIME_WAIT` for
busy. It now sets `SO_REUSEADDR`, as the nodes do.

## Two cores

On one 2-core virtual machine the whole suite passed except `rule-races`, which failed 6 of 8 runs, always with
withdrawals. Overlapping pushes were under way in the bursts that were examined. Between 38 and 50 s of the scenario the
cores were 83 to 93% busy, with about 35,000 time slices per second of 20 to 80 µs each:

| Threads | Cores |
|---|---|
| `replication` and `peer-live`, 7 nodes | 0.67 |
| Packet workers | 0.33 |
| BFD, nodes and lab | 0.28 |
| The lab's link proxy; its traffic | 0.20; 0.19 |
| Rule compilers | 0.02 |

So the cost is wake-ups, not the rule compiler. The link proxy serves all 42 links with one thread's share of the
saturated cores. At nice -20 instead of -10, a failed run has 1 or 2 violations instead of 11 to 36, but 4 of 7 runs
still failed.

In a failed run, iterations of the replication thread took up to 113 ms with 2 ms of CPU time, 19 preemptions and no
blocking wait. A scheduler trace of another agreed. So the cause was saturation, not a lock or an fsync. Four changes in
the node reduce the load: [direct writes](peer-links.md#direct-writes), [no health poll](bfd.md#the-health-poll), smaller
partitions (below), and a worker that paces its reads only when they are under 400 µs apart. Before, each sparse batch
cost it a second wake-up. They were measured only together, but each of these threads has one change:

| Thread | Context switches per second, before | After |
|---|---|---|
| Packet workers | 8,200 | 4,300 |
| BFD | 5,800 | 2,900 |
| `replication` and `peer-live` | 8,800 | 4,300 |

The test's load is unchanged. Five of these runs were traced, and two profiled:

| Build | Slow VM: not passed | Busy | Propagation p99 | Faster VM: not passed | Busy | Propagation p99 |
|---|---|---|---|---|---|---|
| Commit 229a802 | 5 of 9 | 95 to 99% | 25 to 56 ms | 0 of 9 | 64 to 78% | 6.7 to 11 ms |
| The four changes | 1 of 19 | 81 to 93% | 10 to 25 ms | 1 of 14 | 55 to 69% | 4.9 to 6.8 ms |
| The proxy also writes due bytes without its queue | 0 of 14 | 65 to 92% | 8.7 to 21 ms | 0 of 14 | 60 to 64% | 4.9 to 5.8 ms |

The two runs of the second row and one of the first were invalid because of a stall of 102 to 110 ms. In the slow VM's
traces both CPUs stop together for 20 to 101 ms, and resume at multiples of 100 ms, which suggests the host's CPU quota.
Such a stall exceeds BFD's detection time, and can recur with any build. `SCHED_BATCH` for the proxy gained nothing in
two runs.

## Sanitizers

| Report | Cause | Fix |
|---|---|---|
| A race in `libspdlog` | The shared library is not instrumented, so its atomic reference counts are invisible | Sanitizer builds use the header-only form |
| A race in `HistoryWriter`, with both sides under a `std::timed_mutex` | GCC 12's runtime does not intercept `pthread_mutex_clocklock` | Clang 19 |
| A double free in `dlsym`, in every node of the lab | Clang's ASan reads the clock inside `free`; the preloaded `clock_gettime` then called `dlsym` again | The lab turns off the allocator's timed release |

None was a defect of the product. Under GCC's ThreadSanitizer the lab reached only 57 to 90% of its rates on 8 cores,
and 8 scenario tests failed from overload. Clang's runtime carries the unchanged loads, except that
`table-pressure` failed both of its runs with one or two withdrawals. In the first, timer steps of the replication
thread took 20 to 50 ms of CPU time.

A table of 20,000 sessions had three partitions, so each step of the scan read up to half of it, 20 times per second.
Small tables now have partitions of 1,024 slots or more, and at least 16 if they are large enough. No format depends on that: in four
rolling upgrades to the previous build and back, snapshots, images and warm starts worked in both directions.
`table-pressure` then passed 2 of 2 runs, on another VM, where the old build was not run.

The whole suite then passed 201 of 202 system tests, with no report of a race. In `rule-races` all filters left `ready`
for a few milliseconds, with no slow iteration on any node. The link proxy is the suspect, without proof: it used 46% of a
core in a second run, which passed. Without its queue it uses 29%, and 3 of 3 runs passed.

An abort in `array::at` with index 64 and size 17 was seen once before these runs and never in them. The table of event
names had 17 elements only before commit 3438c88, so the process was probably an older build. The cause is unknown.

## Runs before release 0.1.0

Each ran once, on an 8-core AMD EPYC virtual machine. No sanitizer reported anything.

| Command | Commit | Result |
|---|---|---|
| `scripts/sanitize address,undefined` | a0b4165 | 22 of 22 CTest programs and 216 of 216 system tests passed, in 27 minutes with the build |
| `scripts/sanitize thread` | a0b4165 | 22 of 22 and 215 of 216, in 24 minutes. The failure was [a defect of the product](#no-priority-in-a-filters-first-250-ms). |
| `scripts/sanitize thread` | bb93fd6, with the fix | 22 of 22 and 216 of 216 |
| `scripts/fuzz 600` | a0b4165 | No failure in 365 million inputs |
| `scripts/mutants` | a0b4165 | 12 of 12 detected |

| Fuzz target | Inputs | Edges covered |
|---|---|---|
| `packet` | 206,405,250 | 215 |
| `quic_initial` | 114,518,998 | 69 |
| `bfd` | 26,717,884 | 129 |
| `peer_message` | 9,581,028 | 896 |
| `rule_binary` | 4,675,975 | 3,690 |
| `rule_text` | 2,369,195 | 5,491 |
| `disk` | 746,363 | 2,708 |

The mutants `rule-gate` and `chain-check` each gave their expected finding in only 1 of 1,000 seeds, and the others in 7 to
53. So the thousand seeds of `scripts/test` can miss a defect of that kind.

### No priority in a filter's first 250 ms

In `test_tcp_joins_at_attacked_servers_succeed_through_an_upgrade`, 317 of 324 joins succeeded: 97.8%, where the test
requires 99%. The restarted filter counted exactly 7 `flow_budget` drops, which there only a verified SYN can cause.

A returning filter's buckets start empty, and all priorities had the same minimum tolerance, half of the time in use. For
250 ms that minimum applied even to verified flows, so they competed with the flood as equals. ThreadSanitizer exposed it
because the filter took 0.73 s to become ready, and so returned among the clients' third SYNs.

Since commit dfe515b the minimum is 4/8 to 7/8 of the time in use, by priority. In a flooded bucket of 100 tokens per second
with one verified flow every 30 ms, the old formula refused the first 8 flows and the new one none.

The system test then passed its one run with 322 of 323 joins and one `flow_budget` drop. The probable cause of that drop:
at this rate, the verified flows' extra tolerance is less than one token for the first 27 ms.

## Runs after release 0.1.0

The builds were those of `scripts/sanitize`, but the tests ran file by file, up to five files at once on 6 cores of a machine with
a load average of 80 to 250. That suits a search for sanitizer reports, and not the tests' real-time bounds. Neither command has
passed as a whole since the release.

| Sanitizer | Commit | Tests | Passed | Reports |
|---|---|---|---|---|
| ASan, UBSan | b1a2bb4 | CTest programs | 27 of 29 | None |
| ASan, UBSan | b1a2bb4 | System tests without scenarios, benchmarks and packaging | 177 of 183; one more skipped | None |
| TSan | b1a2bb4 | CTest programs | 28 of 29 | None |
| TSan | b1a2bb4 | The same system tests | 163 of 183; one more skipped | None |
| TSan | 96d3743 | Hints; packet ports | 3 of 3; 12 of 12 | None |
| TSan | 96d3743 | `test_scenarios.py`, at idle priority | 92 of 108, but 86 of those only validate a file | A division by zero |
| TSan | 96d3743 | `test_regression_scenarios.py` | 3 of 21 | The same |

The independent check and the other interoperability tests did not run.

| Failure | Cause | Result |
|---|---|---|
| 23 tracker processes died with SIGFPE | 9d515dd ended a confirmed flow's wait after 750 ms. A server's TCP segment then zeroed the timer by which the flow's rate is divided. | Fixed in 4da936d, with a unit test. The scenarios were not repeated. |
| A webhook's share differed from the API's in the fourth digit | The collector described unrounded totals, and the other voters rounded ones | Fixed in 96d3743 |
| `CaptureReplay.OwnCaptures`, in any build | A new subdirectory of captures | The test skips it; a system test replays those |
| The alert test `overflow_sockets`, under both | 120 MB no longer fill a receive buffer | The test sends twice as much |
| The status test `break_next_hop`, in any build | It expected "NOT protected", but that filter now withdraws and the other serves | It expects the line that names the filter and its loss |
| `DeliversABurstThatOneCallDoesNotFinish`, ASan at idle priority | Messages were missing; probably the connect timeout of 100 ms expired | 20 of 20 repetitions passed at normal priority |
| 2 admission tests under ASan, 8 under TSan | The generator was 1.6 to 9.5 s late in 7; the cluster was not ready in 60 s in 2; one had 96.7% of replies instead of 99% | Not repeated |
| Rotation under load, under both | The lab reached 86% and 40% of its rates; in the second, a filter also left `ready` | TSan at 4da936d: 91%, so still invalid, with no violation |
| 2 warm restart tests, TSan | The import failed; in the one with output, it timed out and wrongly advised raising `max_sessions` | Both passed with less load. The message is unchanged. |
| 7 alert tests, TSan | The binary was being linked again | Not repeated |

The overload was useful: the division by zero needs a flow that has no session 750 ms after its confirmation, which an idle cluster
rarely has.

Each fuzz target ran for 600 s at idle priority, so with less than a core. The build was 484aba7, plus the fixes named here.

| Fuzz target | Inputs | Edges covered | Failure in an earlier run |
|---|---|---|---|
| `quic_initial` | 49,565,919 | 69 | |
| `packet` | 35,691,472 | 261 | |
| `bfd` | 13,046,296 | 135 | |
| `summary_datagram` | 8,436,784 | 185 | |
| `peer_message` | 5,768,854 | 981 | |
| `attack_record` | 5,048,358 | 2,904 | A signed overflow for huge totals; fixed in cce54dd |
| `soft_state` | 3,060,700 | 2,967 | |
| `rule_binary` | 1,483,200 | 4,203 | |
| `rule_text` | 717,598 | 6,211 | |
| `disk` | 644,794 | 3,074 | An image activated rules above the stored ones; refused since 057d9da |
| `rule_change` | 155,507 | 6,586 | |
| `secrets` | 75,082 | 1,534 | |

The first fix for `disk` discarded the table after the record was applied. That failed, because discarding keeps the replicated
state. `retained_log` failed after 109,363 inputs with an uncaught decoding error. That input passes with 2fa0747; the run was not repeated.

## Runs on 0f8af25

The machine's load average was 110 to 150 throughout. Each scenario ran at full size on 5 or 6 cores.

| Scenario | Commit | Result |
|---|---|---|
| `single-survivor`, `table-pressure`, `table-full`, `rule-races` | 0f8af25 | Passed |
| `primary-failure` | 0f8af25 | Passed: no withdrawal, no packet lost, establishment paused for 103 ms |
| `rolling-upgrade` from 1fad856 and back | 0f8af25 | Passed: no packet lost, establishment paused for 46 ms |
| `chaos` seed 1 | 0f8af25 | Invalid, with no violation: the lab sent almost nothing for 0.5 s at 597 s, for an unknown reason |
| `chaos` seed 1 | 1e1dbf0 | Passed |
| `chaos` seed 2 | 0f8af25 | Failed P3 through a defect of the lab. After an abandoned push, a file with version 5 became version 6, as the command reported. The lab now reads that number. |
| `chaos` seed 2 | 1e1dbf0 | Invalid, with no violation: by mistake, an interrupted ASan suite kept running on its cores |
| `chaos` seed 3 | c78929d | Passed |
| `scripts/fuzz 600`, at idle priority | 0f8af25 | No failure in 13 targets and 96 million inputs. `retained_log` had 12.7 million, and 41.7 million in an earlier run. |

The sanitizers' suites ran in parts, with the builds of `scripts/sanitize`. None reported anything.

| Sanitizer | Commit | Tests | Result |
|---|---|---|---|
| ASan, UBSan | 0f8af25 | CTest; 8 simulator seeds | 30 of 30 and the seeds passed |
| ASan, UBSan | 0f8af25 | 476 system tests | 474 passed and one is skipped. Five of them also had a run that did not pass, on 2 cores or beside `chaos`, and one needed a later correction of its expectation. The independent `catch_up` failed with 2 late sessions. |
| TSan | 9da1d0c | CTest | 30 of 30 |
| TSan | 9da1d0c | About 90% of the system tests, without the independent check | At least 15 failed; 13 of those shared their cores with two other suites |

Twelve of those 15 were repeated on 6 cores, some with the scales and the option below, and ten passed. The test of shedding has since
been corrected. `repeating-flows` still failed, and `carpet-udp-large` was invalid once. `single-survivor`, `rule-races` and the installed lab's test were not repeated. On 9f904e1 the
independent check failed 5 of 5 runs under TSan on 3 cores.

| Symptom | Measurement | Change |
|---|---|---|
| Joins fail under floods | Under TSan a filter shed 96% of 500,000 packets per second, 75% of 280,000 and 65% of 333,000. Under ASan it shed 6% of 500,000. | A lower scale for those scenarios |
| The lab misses its rates | Under TSan one thread sent about 200,000 of `smoke`'s 220,000 packets per second. `retrying-carpet` and `repeating-flows` reached 46% and 58%, on shared cores. | The same |
| Under TSan, filters withdraw about 2 s into a flood | Slow iterations had thousands of page faults at 7 to 10 µs each. The nodes prefault their memory, but not its shadow. | `clear_shadow_mmap_threshold`. Three scenarios that had just failed then passed, but the machine's load had also fallen. |
| Under ASan, a replication thread blocks for up to 570 ms on 3 cores | The one traced wait was on a lock of the sanitizer's runtime | None; those runs pass on 5 cores |

The real-time unit tests ran 20 times each at idle priority, and 10 times while they were stopped repeatedly for 50 or 130 ms, without a timing failure.
That was after [the fix for a stalled receiver](peer-links.md#a-stalled-receiver). Other runs showed two more causes of flakes: the kernel returned one free
port twice, and the independent check's fast player sent one packet per loop iteration, which left its check without samples.

## Sanitizer runs on aa9ee54 and 7641575

Both builds shared 4 cores, at a load average of 50 to 120. No sanitizer reported anything, and no test failed. No scenario of the lab and no
independent check ran.

| Commit | Tests | ASan, UBSan | TSan |
|---|---|---|---|
| aa9ee54 | CTest, with the filter of `scripts/sanitize`, and without the two long campaigns | 30 of 31; `simulation` was stopped after 22 tests | 30 of 31; `simulation` was stopped after 3 tests |
| aa9ee54 | `test_link_faults.py`, `test_timeout_classes.py`, `test_node_lifecycle.py`, `test_tcp_challenge.py` | 42 passed, 5 expected failures | The same |
| 7641575 | `node_test`, `test_drain_faults.py` | 48 and 3 passed | The same |
| 7641575 | 14 files of system tests: lifecycle, timeout classes, companions, rule changes, durability, restarts, cluster changes, upgrades and sessions | 130 passed, 2 expected failures | 84 passed, 2 expected failures; stopped in `test_cluster_changes.py`, before upgrades and sessions |

## The whole suite on a saturated machine

On 44d955f, at a load average of 75 to 85 on 32 cores, lint and CTest passed, and 10 system tests failed.

| Failures | Cause |
|---|---|
| `p4-challenge-admits-client` in the scripted episodes | A regression of the budgets' slow start, which 26abc1f reverted. `no_quorum`, `survivors` and `cut_filters` then passed 3 of 3 runs each. |
| A loop that was 1.9 s late, invalid lab runs, slow pushes, missing replies to a server's own flows, a Teeworlds timeout, a flood below its rate | Probably a lack of CPU time; none was traced further. All passed unchanged in the full run of 5d781e5 on the idle machine. |

## The operator test's flood on shared cores

`test_an_attack_is_reported_and_blocked_while_a_panel_edits_servers` failed in most runs when two copies shared 4 cores, with rates of 5,900 to
12,400 for a nominal 8,000 packets per second. A trace of the sender's packet count and scheduler statistics showed two causes, both in the test.

| Cause | Measurement | Fix |
|---|---|---|
| The sender ran below the nodes' raised priority, fell behind, and caught up when it could | It needs 0.3 of a core. In the 3 failed runs of 4 it spent 68 to 90% of the time in the run queue, and sent 2,200 to 7,800 packets per second. | Nice value -15, as for the other floods. It was then at most 6 ms late in 14 runs. |
| The sum of the filters' counts was divided by the first filter's interval | The intervals differed by up to 111 ms, which gave 7,595 to 8,309 with a steady sender | The sum of each filter's own rate: 7,964 to 8,021 |

The filters counted correctly: that sum was within 0.7% of the sender's traced rate. With both fixes, 10 of 10 runs passed, two at a time on 4 cores.

## The admission case `Fragments` on shared cores

This case runs 19 nodes. It failed repeatedly beside builds and other clusters with "the loop was late", which is the harness's check of its own rate.

| Load on 4 cores | Result |
|---|---|
| Two copies | 4 of 4 passed. One copy on 2 cores passed too. |
| Two copies and 8 busy loops | 2 of 4 were invalid, 1.8 and 2.0 s late |
| The same, with the harness above the nodes' priority | 2 of 4 lost 13 and 19% of the fragments; where was not traced |

So a higher priority only moves the shortage of CPU time to the nodes, and it was not kept. The suite gives each worker 4 cores of its own.

## Fresh seeds on de4737b

Two of 10,000 valid runs from seed 51000000 have a violation, as they do on bee88f8. Seed 51010839 is [seeds-8](bugs/seeds-8-stopped-clocks-revive-a-session.md).
In seed 51012016, five of seven nodes lose their disks while a sixth is paused, and a filter runs older rules. Those faults match [checks-6](bugs/checks-6-older-rules-without-a-holder.md); the run was not traced.

## The package under systemd

The suite installs the package into a directory and only reads its units. So the package of commit f5d0ca87 was once installed with `apt-get` on a minimal Debian 12 in an
emulated machine, and set up as the manual says: three trackers and two filters under their units, each in a network namespace, one filter on AF_XDP with the
documented capabilities, and a router from `router-config` with BGP. BFD ran at 300 ms, because of the emulation.

| Step | Result |
|---|---|
| Installation, start as the user `seawall`, BGP and BFD | All five nodes `ready` and routed, with the documented priorities |
| `tunnels create` | **Failed** at first: nftables resolves the name `gre` through `/etc/protocols`, which a minimal system lacks. The script uses the number. |
| Six HTTP requests through the filters, in `observe` | All answered, with six strong sessions |
| `seawall upgrade` with `systemctl restart`; SIGKILL of a filter | Complete; every start was warm, and no session was lost |
| `apt-get remove` with the whole cluster on the machine | Was still waiting when the run was ended, presumably for the stops that a cluster refuses to its last nodes |

## Repeated runs on a slower processor

The system and interoperability tests ran file by file on an Ice Lake virtual machine, two or four files at a time on 8 cores. A hook recorded the values of
passing comparisons, the waits that used over 30% of their timeout, and the lab's reports.

| Finding | Result |
|---|---|
| `slow-filter` failed in every run | [Three defects of the product](withdrawals.md#on-a-slower-processor) |
| Scenarios, admission cases and two interoperability tests failed in bursts | The host took 15 to 50% of the CPU time while other jobs saturated the machine, with stalls of up to 6.5 s. Check the column `st` of `vmstat` first. |
| A pause of 25 ms for one node after another, to expose a read that follows an asynchronous write | 22 of 22 runs of eleven files passed |

## Sanitizer and fuzzer runs on 7d647803

The runs shared 8 to 10 cores with other jobs, at a load average of 100 to 370 on 32 cores. `scripts/sanitize` did not run as a whole: its steps ran separately,
each file of system tests with a limit of 4 or 5 minutes, and with `log_path` set for every process. Steal time was not recorded for each test.

| Tests | ASan, UBSan | TSan |
|---|---|---|
| Unit tests | 1,926 passed: every program except `lab_test` and `simulation_test`. `*MillionBlindAttempts.*` was left out. | 533 passed: `io`, `node`, `session`, `attacks` and 132 tests of `filter` |
| Simulator | 8 seeds passed | Not run |
| System and interoperability tests | 61 of 101 files, of which 8 reached the limit: 358 passed, 9 failed, 4 expected failures | 22 files, of which 6 reached the limit: 115 passed, 19 failed, 3 expected failures |
| The lab's scenarios, included above | `warm_restarts` passed; `smoke` was invalid | `smoke` and `chaos` failed |
| Nine files on 88d9df27, with a limit of 100 s that five reached | Not run | 45 passed, none failed, no report |

The independent check, the benchmarks, the package, the upgrades and the other scenarios did not run.

| Finding | Result |
|---|---|
| A data race in the address index | [Fixed](bugs/sanitize-2-index-pass-overwrites-updates.md). It caused 2 of the failures under TSan. |
| Uninitialized padding passed to libbpf | [Fixed](bugs/sanitize-3-thinner-passes-padding-to-libbpf.md). It caused at least 4 of them. |
| A use after free in the tracker's test fixture | [Fixed](bugs/sanitize-1-tracker-fixture-frees-its-datagram.md) |
| A leak in `SplitFragments.StayHeldWhenAFilterRestarts`, which constructed an object over a live one | Fixed in the test |

The other failures came with no sanitizer report. They are timeouts, missed rates and lost packets, as a lack of CPU time would cause, but none was traced.

| Build | Files with such failures |
|---|---|
| Both | `test_fragments`, `test_query_cache`, `test_source_limits`, `test_thinned_mirror`, `test_scenarios` |
| ASan | `test_history_gaps`, `test_operator_tasks`, `test_protection_evidence`, `test_secrets` |
| TSan | `test_admin_api`, `test_attacks`, `test_query_challenge`, `test_upstream` |

On 88d9df27 and 8 cores, `chaos` again dropped packets of sessions under TSan, while the lab was below its load; it passed without a sanitizer. After the fix of the
race, its two cases passed in two runs under TSan and failed in a third, without a report; that run's output was not kept.

Each of the 24 fuzz targets ran for 120 s, 22.7 million inputs in all. To save build time, most of `src/io` and `src/node` had no coverage instrumentation in
that run. `scripts/fuzz 45` then passed on d73db1df, with another 21.4 million. The slowest targets, `session_file`, `rule_change` and `query_reply`, ran only
11,000 to 40,000 inputs each. No target found a defect of the product.

| Finding | Result |
|---|---|
| libmaxminddb 1.7.1 leaked 4.6 KB for 18 of 325,824 files. Its stack has no symbols; damaged metadata in `MMDB_open` is the presumed cause. | The caller has no pointer to free. `geo_database` now keeps the metadata valid, and leaks nothing. |
| A damaged capture can give a packet a negative time | Not changed; the first version of the target asserted otherwise |

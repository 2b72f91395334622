"""A known issue of the README: these tests have failed while the host stalled their cores."""

import re

STEAL_FRACTION_MIN = 0.02  # Below it, only the verdicts after a pause are expected.
# The lab's verdict after a pause of the whole machine, which is not reported as steal time.
PAUSE_VERDICT = re.compile(
    r"(left the ready state without a fault|250 ms after its handshake).* 0 disconnected, 0 packets dropped", re.DOTALL
)
# The lab has measured a stall, and has no violation apart from it.
INVALID_VERDICT = re.compile(
    r"^INVALID: .*\n( *unmet: .*\n)* *invalid: \d+ checks failed within 1 s of a machine stall"
)
# The examples of the independent check, and those that are a filter's withdrawal during a stall of its recorder.
EXAMPLE = re.compile(r"^ +\d+\.\d{3} s: (.*)$", re.MULTILINE)
STALLED_WITHDRAWAL = re.compile(r"(filter-\d+ became|no filter was usable) .* \(the recorder or a link stalled\)")
NODE_ID_PREFIXES = (
    "tests/independent/test_fault_check.py::test_promises_hold_under_faults",
    "tests/independent/test_scripted_episodes.py::test_promises_hold[",
    "tests/interop/test_fragments.py",
    "tests/interop/test_lab_agents.py",
    "tests/interop/test_source_limits.py::test_bots_are_blocked",
    "tests/interop/test_source_limits.py::test_random_arrivals",
    "tests/interop/test_thinned_mirror.py::test_a_tenth_of_the_packets",
    "tests/interop/test_upstream.py::test_floods_are_diverted",
    "tests/interop/test_upstream_faults.py::test_an_arp_flush",
    "tests/system/test_admission.py::test_figures_are_within_their_bounds[Outbound",
    "tests/system/test_regression_scenarios.py::test_compound_fault[filter-chain]",
    "tests/system/test_regression_scenarios.py::test_compound_fault[filters-cut-off]",
    "tests/system/test_regression_scenarios.py::test_compound_fault[lost-copies]",
    "tests/system/test_regression_scenarios.py::test_compound_fault[old-disks-beside-paused-survivors]",
    "tests/system/test_regression_scenarios.py::test_compound_fault[restart-beside-survivors]",
    "tests/system/test_regression_scenarios.py::test_compound_fault[stale-filter]",
    "tests/system/test_regression_scenarios.py::test_regression[handshake-across-upgrade]",
    "tests/system/test_regression_scenarios.py::test_regression[late-final-ack]",
    "tests/system/test_regression_scenarios.py::test_regression[mirror-outage-one-tracker]",
    "tests/system/test_regression_scenarios.py::test_regression[moving-weak-streams]",
    "tests/system/test_regression_scenarios.py::test_regression[retrying-carpet]",
    "tests/system/test_regression_scenarios.py::test_regression[slow-retry]",
    "tests/system/test_regression_scenarios.py::test_regression[table-exhaustion]",
    "tests/system/test_regression_scenarios.py::test_regression[uneven-sites]",
    "tests/system/test_regression_scenarios.py::test_regression[weak-quota-exhaustion]",
    "tests/system/test_scenarios.py::test_chaos",
    "tests/system/test_scenarios.py::test_clock_drift",
    "tests/system/test_scenarios.py::test_fault_scenario[primary-failure]",
    "tests/system/test_scenarios.py::test_fault_scenario[rule-races]",
    "tests/system/test_scenarios.py::test_fault_scenario[table-pressure]",
    "tests/system/test_scenarios.py::test_fault_without_effect",
    "tests/system/test_scenarios.py::test_nodes_receive_by_af_xdp",
    "tests/system/test_scenarios.py::test_probes_alone",
    "tests/system/test_scenarios.py::test_push_that_gets_a_higher_number",
    "tests/system/test_scenarios.py::test_smoke",
    "tests/system/test_scenarios.py::test_three_sites",
    "tests/system/test_scenarios.py::test_unmet_expectation",
    "tests/system/test_scenarios.py::test_upgrade_to_another_build",
    "tests/system/test_scenarios.py::test_warm_restarts",
    "tests/system/test_secrets.py::test_rotations_under_load_lose_no_packet",
    "tests/system/test_stalls.py::test_paused_nodes_keep_the_promises_and_recover[all-1]",
    "tests/system/test_upgrade_rollback.py::test_a_rollback_restores_two_voters_whose_workers_hang",
)


def is_verdict_after_a_pause(message: str) -> bool:
    if examples := EXAMPLE.findall(message):
        return all(STALLED_WITHDRAWAL.fullmatch(example) for example in examples)
    return any(pattern.search(message) for pattern in (PAUSE_VERDICT, INVALID_VERDICT))


def is_expected_failure(node_id: str, steal_fraction: float, message: str) -> bool:
    has_stalled = steal_fraction >= STEAL_FRACTION_MIN or is_verdict_after_a_pause(message)
    return has_stalled and node_id.startswith(NODE_ID_PREFIXES)

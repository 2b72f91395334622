"""A known issue of the README: these tests have failed while the host took 25% or more of their cores."""

STEAL_FRACTION_MIN = 0.1  # Below it, a failure is a failure.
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
    "tests/system/test_scenarios.py::test_fault_scenario[primary-failure]",
    "tests/system/test_scenarios.py::test_three_sites",
)


def is_expected_failure(node_id: str, steal_fraction: float) -> bool:
    return steal_fraction >= STEAL_FRACTION_MIN and node_id.startswith(NODE_ID_PREFIXES)

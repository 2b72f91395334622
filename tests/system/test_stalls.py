"""Stalls that the nodes can see, which the steal-free clock would otherwise keep out of the suite."""

import random
from pathlib import Path

import pytest
from scenario_runner import read_scenario, run_lab

STALL_COUNT = 12
STALL_INTERVAL_SECONDS = 2
RECOVERY_SECONDS_MAX = 1
FAILOVER_MILLISECONDS_MAX = 500
ROUTE_RETURN_MILLISECONDS = 100
SLOW_DRAIN_ISSUE = pytest.mark.xfail(raises=AssertionError, strict=False, reason="as the slow filter's other test")

SCENARIO = f"""
duration = "{STALL_INTERVAL_SECONDS * (STALL_COUNT + 1)}s"
[cluster]
filters = 3
[rules]
udp_timeout = "3s"
[rules.limits]
flows_per_second = 20_000
[[population.class]]
name = "players"
handshake = "udp_echo"
sessions = 2000
arrivals_per_second = 200
departures_per_second = 200
[[attack]]
kind = "syn"
servers = "90-99"
packets_per_second = 20_000
[expect]
sessions_disconnected = 0
"""


def draw_stall_milliseconds(seed: int) -> list[int]:
    generator = random.Random(seed)
    return [generator.randint(50, 400) for _ in range(STALL_COUNT)]


@pytest.mark.long
@pytest.mark.parametrize(("nodes", "seed"), [("all", 1), ("any", 2)])
def test_paused_nodes_keep_the_promises_and_recover(tmp_path: Path, nodes: str, seed: int) -> None:
    """A pause of all nodes stands for a stall of the whole machine, and one of any node for a stall of its core."""
    stall_milliseconds = draw_stall_milliseconds(seed)
    faults = "".join(
        f'[[fault]]\nkind = "pause"\nat = "{1 + index * STALL_INTERVAL_SECONDS}s"\nnodes = "{nodes}"\n'
        f'duration = "{milliseconds}ms"\n'
        for index, milliseconds in enumerate(stall_milliseconds)
    )
    report = run_lab(tmp_path, SCENARIO + faults, "--seed", seed)
    assert report["establishment_pause_ms"] <= max(stall_milliseconds) + FAILOVER_MILLISECONDS_MAX
    assert report["loss_periods"]["count"] <= (STALL_COUNT if nodes == "all" else 0)
    assert report["loss_periods"]["longest_ms"] <= max(stall_milliseconds) + FAILOVER_MILLISECONDS_MAX
    assert report["loss_periods"]["total_ms"] <= sum(stall_milliseconds) + STALL_COUNT * ROUTE_RETURN_MILLISECONDS
    assert report["established_packets_dropped"] == report["accepted_limits"]["no_holder"]["packets"]
    assert len(report["actions"]) == STALL_COUNT
    for action in report["actions"]:
        row = next(row for row in report["timeline"] if row["seconds"] >= action["end_seconds"] + RECOVERY_SECONDS_MAX)
        assert (row["ready_filter_count"], row["ready_tracker_count"]) == (3, 3), action


@pytest.mark.long
@pytest.mark.kernel_clock
@pytest.mark.parametrize(
    ("name", "scale"),
    [("primary-failure", 0.1), pytest.param("partial-failures/slow-filter", 1, marks=SLOW_DRAIN_ISSUE)],
)
def test_latency_and_overload_without_heartbeats(tmp_path: Path, name: str, scale: float) -> None:
    """The heartbeats make the scheduler switch threads more often, which could hide a starved one."""
    run_lab(tmp_path, read_scenario(name), "--scale", scale)

"""The lab drives nodes on separate machines through its agents."""

import contextlib
from pathlib import Path

import pytest
from agent_site import AgentSite

SCENARIO = """
duration = "7s"
[lab]
threads = 2
segments_per_batch = 8  # Makes this flood fast enough for bursts, which the agents write.
[rules.limits]
flows_per_second = 2000
[population]
ramp_joins_per_second = 1000
[[population.class]]
name = "players"
handshake = "udp_echo"
sessions = 500
ipv6_fraction = 0.2
arrivals_per_second = 50
[[attack]]
kind = "udp_connect"
handshake = "udp_echo"
servers = 99
packets_per_second = 40_000
[[fault]]
kind = "external"
at = "1s"
duration = "4s"
nodes = "filter-1"
[expect]
sessions_disconnected = 0
established_packets_dropped = 0
rejoin_count = 1
windows.all.attack_forwarded_pps.mean = { at_least = 500 }
"""


@pytest.mark.long
def test_agents_carry_players_and_a_flood_through_a_power_loss(tmp_path: Path) -> None:
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    with contextlib.ExitStack() as cleanup:
        report = AgentSite(tmp_path, cleanup, 3, 3).run_lab(tmp_path / "scenario.toml")
    assert report["outcome"] == "passed"
    assert report["filters_in_use"]["removal_count"] == 1

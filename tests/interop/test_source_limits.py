"""Bots, a NAT address, a proxy and players log in at Minecraft servers behind a real router.

The server at TCP_SERVER has the default limits. routed_site.py draws the network.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

from local_cluster import REPOSITORY, wait_until
from namespace import Namespace, Process
from routed_site import IPV6_SERVER, TCP_SERVER, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite

BOT, NAT, PROXY, SPOOFED_PLAYER, HOUSEHOLD = (f"198.18.{index}.1" for index in range(1, 6))
PLAYERS = [f"198.18.10.{index}" for index in range(1, 21)]
IPV6_BOTS = [f"2001:db8:c::b0{index}" for index in range(10)]
LIMITED_SERVER = UDP_SERVER
RULES = f"""
[limits.small]
source_max_connections = 2
[[server]]
address = "{TCP_SERVER}"
services = ["tcp/25565:minecraft"]
[[server]]
address = "{IPV6_SERVER}"
services = ["tcp/25565:minecraft"]
[[server]]
address = "{LIMITED_SERVER}"
services = ["tcp/25565:minecraft"]
limits = "small"
[[rule]]
action = "exempt"
source = "{PROXY}"
"""


def start_peer(namespace: Namespace, name: str, *arguments: object) -> Process:
    script = Path(__file__).with_name("minecraft_peers.py")
    return namespace.start_process(
        name, sys.executable, script, *arguments, PYTHONPATH=str(REPOSITORY / "tests/system")
    )


def wait_for_joins(clients: Process, count: int, timeout_seconds: float = 30) -> None:
    wait_until(lambda: clients.read_log().count("joined") == count, timeout_seconds)


def wait_until_served(clients: Process) -> None:
    count = clients.read_log().count("alive")
    wait_until(lambda: clients.read_log().count("alive") > count + clients.read_log().count("joined"))


def sum_counters(site: RoutedSite, name: str) -> int:
    return sum(node["counters"].get(name, 0) for node in site.get_nodes().values())


def run_json(site: RoutedSite, *arguments: object) -> Any:
    return json.loads(site.run_seawall(*arguments, "--json"))


def list_blocked_sources(site: RoutedSite) -> set[str]:
    return {row["name"] for attack in run_json(site, "attacks")["attacks"] for row in attack["blocked_sources"]}


def trace_refusals(site: RoutedSite, client: str) -> set[str]:
    rows = run_json(site, "trace", "--client", client, "--duration", "1s")["rows"]
    return {row["reason"] for row in rows if row["is_refusal"]}


def check_bots(site: RoutedSite, server: Process) -> None:
    # The bots pause after 10 logins, so that a slow machine cannot give them more.
    first_bot = start_peer(site.internet, "bot-1", "join", TCP_SERVER, 0.05, *[BOT] * 10)
    start_peer(site.internet, "bot-ipv6-1", "join", IPV6_SERVER, 0.05, *IPV6_BOTS)
    wait_until(lambda: sum_counters(site, "refused_sources") == 2)
    start_peer(site.internet, "bot-2", "join", TCP_SERVER, 0.05, *[BOT] * 600)
    start_peer(site.internet, "bot-ipv6-2", "join", IPV6_SERVER, 0.05, *IPV6_BOTS * 60)
    wait_until(lambda: list_blocked_sources(site) == {BOT, "2001:db8:c::/64"})
    wait_for_joins(start_peer(site.internet, "players", "join", TCP_SERVER, 0.1, *PLAYERS), len(PLAYERS))
    wait_until(lambda: trace_refusals(site, BOT) == {"source_blocked"})
    wait_until(lambda: BOT in [row["name"] for row in run_json(site, "top", "--drops")["sources"]])
    assert server.read_log().count(f"{BOT}\n") <= 10
    assert server.read_log().count("2001:db8:c::b0") <= 10
    wait_until_served(first_bot)


def check_spoofing(site: RoutedSite) -> None:
    spoofer = start_peer(site.router, "spoofer", "spoof_syns", TUNNEL_ADDRESSES["filter"], TCP_SERVER, SPOOFED_PLAYER)
    site.wait_until_every_filter_drops("source_burst")
    wait_for_joins(start_peer(site.internet, "spoofed", "join", TCP_SERVER, 0.5, *[SPOOFED_PLAYER] * 3), 3)
    spoofer.stop()


def check_connection_limit(site: RoutedSite) -> None:
    first, second = (start_peer(site.internet, name, "join", LIMITED_SERVER, 0, HOUSEHOLD) for name in "ab")
    wait_until(lambda: sum_counters(site, "refused_sources") == 1)
    third = start_peer(site.internet, "c", "join", LIMITED_SERVER, 0, HOUSEHOLD)
    wait_until(
        lambda: sum(n["counters"].get("dropped", {}).get("source_connections", 0) for n in site.get_nodes().values())
    )
    assert "joined" not in third.read_log()
    wait_for_joins(first, 1)
    first.stop()
    wait_for_joins(third, 1)
    wait_until_served(second)
    third.stop()
    wait_until(lambda: sum_counters(site, "refused_sources") == 0)


def start_site(site: RoutedSite) -> Process:
    """Returns the Minecraft server."""
    site.extra_rules = RULES
    site.internet.run_script(
        "ip route add local 198.18.0.0/15 dev lo;" + "".join(f"ip address add {a}/64 dev eth0;" for a in IPV6_BOTS)
    )
    server = start_peer(site.servers, "server", "serve")
    site.deploy_seawall("enforce")
    wait_until(lambda: "ready" in server.read_log())
    return server


def test_random_arrivals_below_the_rate_are_not_blocked_while_trackers_stall(site: RoutedSite) -> None:
    server = start_site(site)
    pids = [node["pid"] for name, node in site.get_nodes().items() if name in ("tracker-2", "tracker-3")]
    players = start_peer(site.internet, "players", "arrive_at_random", TCP_SERVER, 4, 50, *PLAYERS)
    wait_until(lambda: server.read_log().count("login") > 15 * len(PLAYERS))
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(4)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    wait_for_joins(players, len(PLAYERS), 50)
    assert sum_counters(site, "source_blocks") == 0


def test_bots_are_blocked_and_players_join(site: RoutedSite) -> None:
    server = start_site(site)
    nat = start_peer(site.internet, "nat", "join", TCP_SERVER, 0.24, *[NAT] * 200)
    check_connection_limit(site)
    check_bots(site, server)
    check_spoofing(site)
    wait_for_joins(start_peer(site.internet, "proxy", "join", TCP_SERVER, 0.005, *[PROXY] * 200), 200)
    wait_for_joins(nat, 200, 120)
    assert list_blocked_sources(site) == {BOT, "2001:db8:c::/64"}

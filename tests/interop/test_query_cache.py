"""Server browsers that never retransmit get their replies during query floods, behind a real router."""

import json
import os
import signal
import sys
from pathlib import Path

from local_cluster import REPOSITORY, wait_until
from namespace import Namespace, Process
from query_peers import BROWSER_NETWORK, ECHO_PORT, PORTS, SERVER_NAME
from routed_site import TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite

# Per protocol, whose budget is 2,000. docs/query-cache.md has a run with higher values.
FLOOD_RATE = int(os.environ.get("SEAWALL_QUERY_FLOOD_RATE", "5000"))
QUERY_COUNT = int(os.environ.get("SEAWALL_QUERY_COUNT", "400"))
SERVICES = ["udp/27015:source", "udp/19132:raknet", "udp/27960:quake3", "udp/25565"]
RULES = f"""
[[server]]
address = "{UDP_SERVER}"
services = {SERVICES}
[[rule]]
action = "allow"
destination_port = {ECHO_PORT}
"""
QSTAT_OPTIONS = {"a2s": "-a2s", "getinfo": "-q3s"}


def start_peer(namespace: Namespace, name: str, *arguments: object) -> Process:
    script = Path(__file__).with_name("query_peers.py")
    return namespace.start_process(
        name, sys.executable, script, *arguments, PYTHONPATH=str(REPOSITORY / "tests/system")
    )


def run_browsers(site: RoutedSite, name: str, query_count: int, crashing_pid: int | None = None) -> dict[str, float]:
    """Returns the share of answered queries by protocol, without those that the router sent to a failed filter."""
    browsers = start_peer(site.internet, name, "run_browsers", UDP_SERVER, query_count)
    if crashing_pid is not None:
        wait_until(lambda: "started" in browsers.read_log())
        os.kill(crashing_pid, signal.SIGKILL)
    wait_until(lambda: not browsers.is_running(), 180)
    counts = json.loads(browsers.read_log().splitlines()[-1])
    return {protocol: answered / total for protocol, (answered, total) in counts["undisturbed"].items()}


def sum_counter(site: RoutedSite, name: str) -> int:
    return sum(node.get("counters", {}).get(name, 0) for node in site.get_nodes().values())


def wait_until_cached(site: RoutedSite, name: str) -> None:
    count = sum_counter(site, "packets_answered")
    wait_until(lambda: sum_counter(site, "packets_answered") > count + 5 * FLOOD_RATE, 60)
    wait_until(lambda: min(run_browsers(site, f"{name}-warm-up", 50).values()) == 1, 60)


def test_single_queries_are_answered_during_floods_and_a_filter_crash(site: RoutedSite) -> None:
    site.extra_rules = RULES
    site.internet.run_script(f"ip route add local {BROWSER_NETWORK} dev lo")
    servers = start_peer(site.servers, "servers", "serve_queries", UDP_SERVER, *PORTS)
    wait_until(lambda: "ready" in servers.read_log())
    site.deploy_seawall("enforce")

    for pattern, crashing_name in (("random", "filter-1"), ("repeating", "filter-2")):
        site.wait_until_routed()
        arguments = ("send_query_flood", TUNNEL_ADDRESSES["filter"], UDP_SERVER, pattern, FLOOD_RATE)
        flood = start_peer(site.router, f"{pattern}-flood", *arguments)
        wait_until(lambda flood=flood: "packets" in flood.read_log(), 60)
        wait_until_cached(site, pattern)
        shares = run_browsers(site, f"{pattern}-browsers", QUERY_COUNT, site.get_nodes()[crashing_name]["pid"])
        assert min(shares.values()) >= 0.99, shares
        assert flood.is_running()
        if pattern == "random":
            flood.stop()

    site.wait_until_routed()
    for protocol, option in QSTAT_OPTIONS.items():
        output = site.internet.run_command("quakestat", "-retry", 10, option, f"{UDP_SERVER}:{PORTS[protocol]}")
        assert SERVER_NAME.decode() in output, protocol
    assert not site.get_proofs(["192.0.0.192/26"])

    servers.stop()
    start_peer(site.servers, "echo-server", "serve_queries", UDP_SERVER)
    wait_until(lambda: max(run_browsers(site, "late-browsers", 50).values()) == 0, 60)

"""The pages "During an attack" and "Rotate secrets", behind a real router. routed_site.py draws the network."""

import json
import os
import shutil
import signal
import sys
import time
import tomllib
from pathlib import Path

import pytest
from applications import start_peer
from local_cluster import REPOSITORY, SEAWALL, wait_until
from namespace import Namespace, Process
from operator_peers import FLOOD_PACKET_SIZE, FLOOD_PACKETS_PER_SECOND
from routed_site import TCP_SERVER, UDP_SERVER, RoutedSite

ATTACKER = "203.0.113.66"
SERVER_COUNT = 45_000
BLOCK_SECONDS = 5


def start_program(namespace: Namespace, function: str, *arguments: object) -> Process:
    script = Path(__file__).with_name("operator_peers.py")
    search_path = str(REPOSITORY / "tests/system")
    return namespace.start_process(function, sys.executable, script, function, *arguments, PYTHONPATH=search_path)


def connect_player(site: RoutedSite, name: str) -> Process:
    wait_until(lambda: ":7000" in site.servers.run_command("ss", "-ltn"))
    player = start_peer(site.internet, name, "connect_tcp", TCP_SERVER)
    wait_until(lambda: player.read_log().startswith("0\n"))
    return player


def import_servers(site: RoutedSite) -> None:
    path = site.cluster_directory / "rules.toml"
    path.write_text(
        path.read_text().replace("version = 2", "version = 3") + '[[protected]]\nprefix = "100.64.0.0/16"\n'
    )
    site.run_seawall("rules", "push", path)
    rows = [f"customer-{index},100.64.{index // 256}.{index % 256},udp/27015\n" for index in range(SERVER_COUNT - 2)]
    inventory = site.directory / "servers.csv"
    inventory.write_text(
        f"name,address,services\nvictim,{UDP_SERVER},udp/27015\nneighbour,{UDP_SERVER},udp/27016\n{''.join(rows)}"
    )
    site.run_seawall("rules", "import", inventory)


def measure_blocked_rate(site: RoutedSite) -> float:
    """Returns the sum of the filters' rates. Each has its own interval, because they answer at different times."""

    def read_counts() -> list[tuple[float, int]]:
        filters = [node for node in site.get_nodes().values() if node["role"] == "filter"]
        return [(node["uptime_seconds"], node["counters"]["dropped"]["block_rule"]) for node in filters]

    start_counts = read_counts()
    time.sleep(1)
    return sum(
        (end_count - start_count) / (end_time - start_time)
        for (start_time, start_count), (end_time, end_count) in zip(start_counts, read_counts(), strict=True)
    )


def test_an_attack_is_reported_and_blocked_while_a_panel_edits_servers(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    import_servers(site)
    start_peer(site.servers, "server", "serve_tcp")
    player = connect_player(site, "player")
    secrets = site.cluster_directory / "secrets"
    panel = start_program(site.router, "run_panel", secrets, "192.0.2.11:7404", "192.0.2.12:7404", "192.0.2.21:7404")
    wait_until(panel.read_log)

    def find_full_report() -> dict | None:
        attacks = json.loads(site.run_seawall("attacks", "--json"))["attacks"]
        assert len(attacks) <= 1
        return next((one for one in attacks if one["peak_packets_per_second"] > 0.9 * FLOOD_PACKETS_PER_SECOND), None)

    flood = start_program(site.internet, "send_flood", ATTACKER, UDP_SERVER, 27015)
    attack = wait_until(find_full_report)
    delay = time.monotonic() - float(flood.read_log())
    print(f"reported after {delay:.2f} s with {attack['peak_packets_per_second']} packets per second")
    assert delay < 3
    assert (attack["target"], attack["server_name"]) == (f"{UDP_SERVER} udp/27015", "victim")
    assert [vector["name"] for vector in attack["vectors"]] == ["udp_flood"]
    assert attack["peak_bits_per_second"] == pytest.approx(FLOOD_PACKETS_PER_SECOND * FLOOD_PACKET_SIZE * 8, rel=0.1)

    block_time = time.monotonic()
    site.run_seawall("rules", "block", attack["top_sources"][0]["name"], "--for", f"{BLOCK_SECONDS}s")
    print(f"blocked after {time.monotonic() - block_time:.2f} s")
    assert measure_blocked_rate(site) == pytest.approx(FLOOD_PACKETS_PER_SECOND, rel=0.1)
    wait_until(lambda: measure_blocked_rate(site) == 0)
    assert time.monotonic() - block_time > BLOCK_SECONDS
    assert flood.is_running() and panel.is_running() and player.is_running()

    panel.stop()
    edited_names = set(panel.read_log().split())
    names = {server["name"] for server in tomllib.loads(site.run_seawall("rules", "show"))["server"]}
    print(f"{len(edited_names)} edits")
    assert len(edited_names) > 2 * BLOCK_SECONDS and edited_names <= names
    assert sum(not name.startswith("panel-") for name in names) == SERVER_COUNT


def test_secrets_rotate_over_tls_on_separate_machines(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    start_peer(site.servers, "server", "serve_tcp")
    player = connect_player(site, "player")
    old_directory = site.cluster_directory
    site.cluster_directory = site.directory / "laptop"
    shutil.copytree(old_directory, site.cluster_directory, ignore=shutil.ignore_patterns("bundles"))
    site.run_seawall("secrets", "rotate")

    node_files = list(old_directory.glob("bundles/*/secrets/*"))
    assert len(node_files) == 4 * 6
    for path in node_files:
        old_text, new_text = (
            (root / "secrets" / path.name).read_text() for root in (old_directory, site.cluster_directory)
        )
        assert old_text != path.read_text() == new_text
    with pytest.raises(AssertionError, match="certificate verify failed"):
        site.router.run_command(SEAWALL, "status", "--cluster", old_directory)

    pid = site.get_nodes()["tracker-1"]["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: site.get_nodes()["tracker-1"]["pid"] not in (pid, None))
    site.run_seawall("status", "--wait", 60)
    connect_player(site, "late-player")
    wait_until(lambda: {node["session_count"] for node in site.get_nodes().values()} == {2})
    assert player.is_running()

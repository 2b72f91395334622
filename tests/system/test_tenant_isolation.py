"""What a tenant gets of its port's previous owner or of a removed neighbour, and what tenants leave on disk."""

import os
import re
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import packets
import pytest
from customer_site import CustomerSite, describe_server
from local_cluster import LocalCluster, pause_process, wait_until
from probe_network import SERVER, SERVER_PORT, Network
from test_sessions import HEADER

ATTACKER = "203.0.113.66"


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[CustomerSite]:
    cluster = LocalCluster(tmp_path_factory.mktemp("isolation") / "cluster", "--filters", 2)
    site = CustomerSite(cluster)
    try:
        cluster.start_nodes(*site.nodes)
        cluster.wait_until_ready()
        cluster.run("rules", "block", ATTACKER, "--for", "1h")
        yield site
    finally:
        cluster.stop_nodes(*cluster.processes)


def test_a_longer_class_reveals_no_player_of_the_previous_tenant(site: CustomerSite) -> None:
    def put_server(tenant: str, suffix: str) -> None:
        addresses = [{"address": SERVER, "services": [f"tcp/{SERVER_PORT}{suffix}"]}]
        site.put_servers({"name": "game", "tenant": tenant, "addresses": addresses})

    def list_classes(token: str = "") -> list[str]:
        return [session["timeout_class"] for session in site.fetch_json("servers/game/sessions", token)["sessions"]]

    put_server("first", "")
    with Network(site.cluster) as network:
        network.establish_session(40123)
    put_server("second", "")
    time.sleep(2)  # The time of an assignment is in whole seconds.
    put_server("second", "@long")
    wait_until(lambda: list_classes() == ["long"])
    assert list_classes(site.create_token("second")) == []


def test_an_edit_at_a_paused_node_reveals_no_player_of_the_previous_tenant(site: CustomerSite, tmp_path: Path) -> None:
    site.put_servers(describe_server("late-1", "earlier", 27019))
    rows = "".join(f"udp,203.0.113.9,{port},{packets.SERVER},27019,strong,long\n" for port in range(1000, 21_000))
    (tmp_path / "sessions.csv").write_text(HEADER + rows)
    pid = site.cluster.processes["filter-1"].pid
    with ThreadPoolExecutor() as executor:
        pause_process(pid)
        try:
            site.cluster.run("sessions", "import", tmp_path / "sessions.csv")
            edit = executor.submit(site.put_servers, describe_server("late-1", "later", 27019))
            time.sleep(0.2)  # The request waits in the socket of filter-1.
        finally:
            os.kill(pid, signal.SIGCONT)
        edit.result()
    assert site.fetch_json("servers/late-1/sessions")["match_count"] == 20_000
    assert site.fetch_json("servers/late-1/sessions", site.create_token("later"))["match_count"] == 0


def test_a_server_gets_no_packet_to_the_port_of_a_removed_neighbour(site: CustomerSite) -> None:
    site.put_servers(describe_server("red-1", "red", 27015), describe_server("blue-1", "blue", 27016))
    site.fetch_json("servers/blue-1?confirm=1", method="DELETE")
    time.sleep(0.6)  # Two readings of the samples.
    site.send_packets(ATTACKER, 27016, 20)
    site.send_packets("203.0.113.7", 27015, 1)
    wait_until(lambda: site.fetch_json("servers/red-1/traffic")["totals"]["forwarded_packets"] > 0)
    assert site.fetch_json("servers/red-1/traffic")["totals"]["dropped_packets"] == 0


def test_the_next_tenant_gets_no_sample_of_the_previous_attack(site: CustomerSite) -> None:
    site.put_servers(describe_server("green-1", "green", 27017))
    site.fetch_json("filter/traffic")
    site.send_packets(ATTACKER, 27017, 200)
    site.put_servers(describe_server("green-1", "white", 27017))
    assert f"{packets.SERVER} udp/27017" not in site.fetch_json("filter/traffic")["services"]


def test_replacing_one_of_two_addresses_of_a_customer_needs_confirmation(site: CustomerSite) -> None:
    addresses = [{"address": f"198.51.100.{host}", "services": ["tcp/80"]} for host in (50, 51)]
    site.put_servers({"name": "web", "tenant": "acme", "addresses": addresses})
    arguments = ("198.51.100.50", "tcp/80", "--name", "other", "--tenant", "second", "--replace")
    assert "--confirm" in site.cluster.run("rules", "add-server", *arguments, expected_exit_code=None).stderr


def test_the_history_that_earlier_releases_read_has_no_set_of_format_4(site: CustomerSite) -> None:
    def list_format4_names() -> list[str]:
        paths = [path for path in directory.iterdir() if re.fullmatch(r"rules-.*-\d{20}", path.name)]
        return [path.name for path in paths if b"SWRS\4\0\0\0" in path.read_bytes()]

    site.create_token("history")
    directory = site.cluster.directory / "data/filter-1"
    names = wait_until(list_format4_names)
    assert not [name for name in names if re.fullmatch(r"rules-(history|edit)-\d{20}", name)]


def test_a_restarted_filter_counts_its_first_packets_for_their_server(site: CustomerSite) -> None:
    def count_blocked_packets(path: str) -> int:
        return sum(row["packets"] for row in site.fetch_json(path)["drop_reasons"] if row["name"] == "block_rule")

    def send_until_ready() -> bool:
        site.send_packets(ATTACKER, 27018, 1, filter_name="filter-2")
        return site.cluster.get_nodes()["filter-2"]["state"] == "ready"

    site.put_servers(describe_server("black-1", "black", 27018))
    site.cluster.stop_nodes("filter-2", signal_number=signal.SIGTERM)
    site.cluster.start_nodes("filter-2")
    wait_until(send_until_ready)
    site.send_packets(ATTACKER, 27018, 20, filter_name="filter-2")
    end = site.fetch_json("traffic")["until"]
    wait_until(lambda: any(point["time"] > end for point in site.fetch_json("traffic")["points"]))
    assert count_blocked_packets("servers/black-1/traffic") >= 20

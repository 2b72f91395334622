"""Which sessions a tenant sees of those that are not in the table when its assignment scans it."""

import http.client
import json
import os
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from customer_site import CustomerSite, describe_server
from local_cluster import LocalCluster, pause_process, wait_until
from mock_panel import run_mock_panel
from packets import encapsulate
from probe_network import ACK, CLIENT, SERVER, SERVER_PORT, SYN, Network, build_tcp_packet
from test_pterodactyl import sync_panel
from test_sessions import HEADER

SESSIONS_PATH = "servers/game/sessions"


@pytest.fixture
def site(tmp_path: Path) -> Iterator[CustomerSite]:
    cluster = LocalCluster(tmp_path / "cluster", "--filters", 2)
    site = CustomerSite(cluster)
    try:
        cluster.start_nodes(*site.nodes)
        cluster.wait_until_ready()
        site.put_servers(describe_game_server("red"))
        yield site
    finally:
        cluster.stop_nodes(*cluster.processes)


def describe_game_server(tenant: str) -> dict[str, Any]:
    return {"name": "game", "tenant": tenant, "addresses": [{"address": SERVER, "services": [f"tcp/{SERVER_PORT}"]}]}


def import_player(site: CustomerSite, path: Path, first_line: str = "") -> None:
    """An imported session has no packet that a node could sample."""
    path.write_text(f"{first_line}{HEADER}tcp,203.0.113.9,1000,{SERVER},{SERVER_PORT},strong,long\n")
    site.cluster.run("sessions", "import", path)
    wait_until(lambda: list_clients(site))


def format_export_line() -> str:
    return time.strftime("# seawall sessions exported %Y-%m-%dT%H:%M:%SZ\n", time.gmtime())


def list_clients(site: CustomerSite, token: str = "") -> set[str]:
    status, reply = site.send_request(SESSIONS_PATH, token, node="filter-2")
    assert status in (200, 404), reply
    return {session["client"] for session in reply.get("sessions", [])}


def test_the_next_tenant_sees_no_player_who_joins_during_the_assignment(site: CustomerSite) -> None:
    def mirror_handshakes(network: Network) -> None:
        for port in range(2000, 2200):
            for fields in ((SYN, 1000, 0, True), (SYN | ACK, 5000, 1001, False), (ACK, 1001, 5001, True)):
                network.socket.sendto(encapsulate(build_tcp_packet(port, *fields)), network.tracker_addresses[0])
            if is_finished.wait(0.005):
                return

    red_token, green_token = site.create_token("red"), site.create_token("green")
    # These servers lengthen the interval between the scan and the activation.
    others = [describe_server(f"other-{index}", "blue", 27015, f"2001:db8:5ea::1:{index:x}") for index in range(5000)]
    body = {"put": [describe_game_server("green"), *others]}
    is_finished = threading.Event()
    red_clients: set[str] = set()
    with Network(site.cluster) as network, ThreadPoolExecutor() as executor:
        network.establish_session(40000)
        red_clients |= list_clients(site, red_token)
        # `assignment_time` is in whole seconds, so the listings must end within the second of the request.
        time.sleep(1 - time.time() % 1)
        deadline = int(time.time()) + 0.4
        joins = executor.submit(mirror_handshakes, network)
        edit = executor.submit(site.cluster.send_admin_request, "filter-1", "POST", "/v1/servers?confirm=1", body)
        while (clients := list_clients(site, red_token)) and time.time() < deadline:
            red_clients |= clients
        is_finished.set()
        joins.result()
        assert edit.result()[0] == 200
    assert red_clients and red_clients <= list_clients(site)
    assert site.fetch_json("servers/game", green_token, node="filter-2")["tenant"] == "green"
    assert not red_clients & list_clients(site, green_token)

    # A longer class gives every session a new value, without a packet.
    server = describe_game_server("green")
    server["addresses"][0]["services"] = [f"tcp/{SERVER_PORT}@long"]
    site.put_servers(server)
    path = f"{SESSIONS_PATH}?limit=1000"
    wait_until(
        lambda: {item["timeout_class"] for item in site.fetch_json(path, node="filter-2")["sessions"]} == {"long"}
    )
    assert red_clients & list_clients(site, green_token) == set()


def test_an_assignment_at_an_outdated_node_hides_no_later_session(site: CustomerSite, tmp_path: Path) -> None:
    pid = site.cluster.processes["filter-1"].pid
    with ThreadPoolExecutor() as executor:
        pause_process(pid)
        try:
            site.fetch_json("servers/game?confirm=1", method="DELETE", node="tracker-1")
            edit = executor.submit(site.put_servers, describe_game_server("red"))
            time.sleep(0.2)  # The request waits in the socket of filter-1.
        finally:
            os.kill(pid, signal.SIGCONT)
        edit.result()
    site.cluster.wait_until_ready()
    import_player(site, tmp_path / "sessions.csv", format_export_line())
    assert list_clients(site, site.create_token("red")) == {"203.0.113.9:1000"}


def test_an_import_without_an_export_time_reveals_no_player(site: CustomerSite, tmp_path: Path) -> None:
    """The command of commit f719d86 sends the same request for every file."""
    import_player(site, tmp_path / "sessions.csv")
    assert list_clients(site, site.create_token("red")) == set()


def test_a_repeated_request_records_the_scan_that_an_assignment_lacks(site: CustomerSite, tmp_path: Path) -> None:
    cluster = site.cluster
    history = cluster.run_json("rules", "history")["versions"]
    assert history[0]["summary"] == 'recorded earlier sessions of "game"'
    # The assignment's own version is what a crash before the scan leaves.
    (cluster.directory / "rules.toml").write_text(cluster.run("rules", "show", history[1]["version"]).stdout)
    cluster.stop_nodes(*site.nodes)
    cluster.restore()
    site = CustomerSite(cluster)
    cluster.start_nodes(*site.nodes)
    cluster.wait_until_ready()
    import_player(site, tmp_path / "sessions.csv", format_export_line())
    token = site.create_token("red")
    assert list_clients(site, token) == set()

    site.put_servers(describe_game_server("red"))
    with Network(cluster) as network:
        network.establish_session(40000)
    assert wait_until(lambda: list_clients(site, token)) == {f"{CLIENT}:40000"}


@pytest.mark.parametrize("previous_tenant", ["red", None])
def test_an_import_after_an_assignment_reveals_no_player_of_the_previous_tenant(
    site: CustomerSite, tmp_path: Path, previous_tenant: str | None
) -> None:
    cluster = site.cluster
    site.put_servers({**describe_game_server("red"), "tenant": previous_tenant})
    with Network(cluster) as network:
        network.establish_session(40000)
    (cluster.directory / "rules.toml").write_text(cluster.run("rules", "show").stdout)
    cluster.run("sessions", "export", tmp_path / "sessions.csv")
    cluster.stop_nodes(*site.nodes)
    cluster.restore()
    site = CustomerSite(cluster)
    cluster.start_nodes(*site.nodes)
    cluster.wait_until_ready()
    site.put_servers(describe_game_server("green"))
    time.sleep(2)  # `assignment_time` is in whole seconds.
    cluster.run("sessions", "import", tmp_path / "sessions.csv")
    wait_until(lambda: list_clients(site))
    assert list_clients(site, site.create_token("green")) == set()


def test_an_added_port_and_a_restore_hide_no_own_player(site: CustomerSite, tmp_path: Path) -> None:
    cluster = site.cluster
    with Network(cluster) as network:
        network.establish_session(40000)
    token = site.create_token("red")
    clients = wait_until(lambda: list_clients(site, token))
    server = describe_game_server("red")
    server["addresses"][0]["services"].append("udp/27020")
    site.put_servers(server)
    assert list_clients(site, token) == clients

    (cluster.directory / "rules.toml").write_text(cluster.run("rules", "show").stdout)
    assert "exported 1 sessions" in cluster.run("sessions", "export", tmp_path / "sessions.csv").stdout
    cluster.stop_nodes(*site.nodes)
    cluster.restore()
    site = CustomerSite(cluster)
    cluster.start_nodes(*site.nodes)
    cluster.wait_until_ready()
    cluster.run("sessions", "import", tmp_path / "sessions.csv")
    wait_until(lambda: list_clients(site))
    assert list_clients(site, site.create_token("red")) == clients


def test_a_raised_timeout_hides_no_own_player(site: CustomerSite, request: pytest.FixtureRequest) -> None:
    cluster = site.cluster
    with Network(cluster) as network:
        network.establish_session(40000)
    token = site.create_token("red")
    clients = wait_until(lambda: list_clients(site, token))
    policy = (cluster.directory / "rules.toml").read_text().replace("version = 1\n", "", 1)
    assert 'tcp = "15m"' in policy
    cluster.push_rules(policy.replace('tcp = "15m"', 'tcp = "1h"'))
    assert list_clients(site) == clients

    reason = "active_until is compared with a stamp that is computed from the raised timeout"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=False, reason=reason))
    assert list_clients(site, token) == clients


def test_a_disconnection_during_an_assignment_hides_no_later_session(
    site: CustomerSite, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    cluster = site.cluster
    token = site.create_token("green")
    pid = cluster.processes["filter-1"].pid
    body = json.dumps({"put": [describe_game_server("green")]})
    version = cluster.get_nodes()["filter-2"]["rule_version"]
    pause_process(pid)  # The reply waits for filter-1.
    try:
        with closing(http.client.HTTPConnection(site.nodes["filter-2"]["admin_address"], timeout=60)) as connection:
            connection.request("POST", "/v1/servers?confirm=1", body, {"Authorization": f"Bearer {site.admin_token}"})
            wait_until(lambda: site.fetch_json("status", node="filter-2")["rule_version"] > version)
        time.sleep(0.1)  # filter-2 detects the disconnection.
    finally:
        os.kill(pid, signal.SIGCONT)
    cluster.wait_until_ready()
    assert site.fetch_json("servers/game", token, node="filter-2")["tenant"] == "green"
    time.sleep(2)  # An uninterrupted request replies within 1.65 s.
    import_player(site, tmp_path / "sessions.csv", format_export_line())

    reason = "the disconnection cancels the scan of an assignment that becomes active"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=False, reason=reason))
    assert list_clients(site, token) == {"203.0.113.9:1000"}


def test_a_repeated_sync_records_the_scan_that_an_assignment_lacks(
    site: CustomerSite, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    cluster = site.cluster
    site.fetch_json("servers/game?confirm=1", method="DELETE")
    with run_mock_panel() as panel:
        panel.put_server(1, f"{SERVER}:{SERVER_PORT}", user=7)
        sync_panel(cluster, panel)
        history = cluster.run_json("rules", "history")["versions"]
        assert history[0]["summary"] == 'recorded earlier sessions of "00000001.panel"'
        # The assignment's own version is what an interrupted sync leaves.
        (cluster.directory / "rules.toml").write_text(cluster.run("rules", "show", history[1]["version"]).stdout)
        cluster.stop_nodes(*site.nodes)
        cluster.restore()
        site = CustomerSite(cluster)
        cluster.start_nodes(*site.nodes)
        cluster.wait_until_ready()
        sync_panel(cluster, panel)
    path = tmp_path / "sessions.csv"
    path.write_text(f"{format_export_line()}{HEADER}tcp,203.0.113.9,1000,{SERVER},{SERVER_PORT},strong,long\n")
    cluster.run("sessions", "import", path)
    sessions_path = "servers/00000001.panel/sessions"
    wait_until(lambda: site.fetch_json(sessions_path)["sessions"])
    sessions = site.fetch_json(sessions_path, site.create_token("user-7.panel"))["sessions"]

    reason = "the sync sends only the servers that differ from the panel's"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))
    assert [session["client"] for session in sessions] == ["203.0.113.9:1000"]

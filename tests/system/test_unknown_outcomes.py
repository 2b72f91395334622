"""Replies and status fields while the cluster cannot complete what was asked."""

import contextlib
import http.client
import json
import os
import signal
import socket
import tomllib
from pathlib import Path

from local_cluster import LocalCluster, pause_process, wait_until
from probe_network import CLIENT, SERVER


def test_import_without_a_quorum_is_not_reported_as_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    sessions = tmp_path / "sessions.csv"
    cluster.run("sessions", "export", sessions)
    sessions.write_text(sessions.read_text() + f"udp,{CLIENT},5000,{SERVER},27015,strong,udp\n")
    filter_pids = [node["pid"] for node in cluster.get_nodes().values() if node["role"] == "filter"]
    try:
        for pid in filter_pids:  # The primary decides no insert without a filter.
            pause_process(pid)
        wait_until(lambda: not any(node.get("has_quorum") for node in cluster.get_nodes().values()))
        result = cluster.run("sessions", "import", sessions, expected_exit_code=1)
    finally:
        for pid in filter_pids:
            os.kill(pid, signal.SIGCONT)
    assert "may still be established" in result.stderr


def test_import_trusts_no_table_that_is_not_current(cluster: LocalCluster, tmp_path: Path) -> None:
    sessions = tmp_path / "sessions.csv"
    cluster.run("sessions", "export", sessions)
    sessions.write_text(sessions.read_text() + f"udp,{CLIENT},5000,{SERVER},27015,strong,udp\n")
    cluster.run("sessions", "import", sessions)
    wait_until(lambda: all(node["session_count"] == 1 for node in cluster.get_nodes().values()))
    # tracker-1 cannot tell this pause from a partition, behind which the session may have expired.
    other_pids = [node["pid"] for name, node in cluster.get_nodes().items() if name != "tracker-1"]
    try:
        for pid in other_pids:
            pause_process(pid)
        wait_until(lambda: cluster.get_nodes()["tracker-1"]["state"] == "degraded")
        result = cluster.run("sessions", "import", sessions, expected_exit_code=1)
    finally:
        for pid in other_pids:
            os.kill(pid, signal.SIGCONT)
    assert "may still be established" in result.stderr


def test_waiting_edit_is_cancelled_when_its_client_disconnects(cluster: LocalCluster) -> None:
    addition = {"add": [{"address": SERVER, "services": ["tcp/22"]}]}
    tracker_pids = [node["pid"] for node in cluster.get_nodes().values() if node["role"] == "tracker"]
    try:
        for pid in tracker_pids:
            pause_process(pid)
        wait_until(lambda: not json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])["primary"])
        with (
            contextlib.suppress(TimeoutError),
            cluster.open_admin_request("filter-1", "POST", "/v1/rules/servers", addition, timeout_seconds=0.2) as reply,
        ):
            assert reply.status == 503  # Only a stalled client sees a reply.
    finally:
        for pid in tracker_pids:
            os.kill(pid, signal.SIGCONT)
    cluster.wait_until_ready()
    cluster.run("rules", "add-server", "198.51.100.8", "udp/1")  # An earlier change applies before this one or never.
    assert SERVER not in cluster.run("rules", "show").stdout


def test_client_that_only_stops_sending_gets_its_edit(cluster: LocalCluster) -> None:
    host, port = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"][0]["admin_address"].split(":")
    token = (cluster.directory / "secrets/admin.token").read_text().strip()
    request = f"POST /v1/rules/mode?server={SERVER}&mode=observe HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n"
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(request.encode(), socket.MSG_MORE)  # The FIN arrives with the request.
        connection.shutdown(socket.SHUT_WR)
        with http.client.HTTPResponse(connection) as reply:
            reply.begin()
            assert json.load(reply)["changed"]


def test_stored_rule_version_is_the_one_on_disk(cluster: LocalCluster) -> None:
    wait_until(lambda: cluster.get_nodes()["filter-2"]["stored_rule_version"] == 1)
    (cluster.directory / "data" / "filter-2" / "rules.partial").mkdir()  # No rule set can be written now.
    cluster.run("rules", "add-server", SERVER, "udp/1")
    wait_until(lambda: cluster.get_nodes()["filter-2"]["rule_version"] == 2)
    assert cluster.get_nodes()["filter-2"]["stored_rule_version"] == 1


def test_tracker_does_not_deny_a_block_that_a_filter_runs(cluster: LocalCluster) -> None:
    wait_until(lambda: all(node["stored_rule_version"] == 1 for node in cluster.get_nodes().values()))
    partial_paths = [cluster.directory / f"data/tracker-{number}/rules.partial" for number in (1, 2, 3)]
    for path in partial_paths:
        path.mkdir()
    block_path = f"/v1/rules/block?source={CLIENT}&for=1h&confirm=1"
    assert cluster.send_admin_request("tracker-1", "POST", block_path)[0] == 503
    wait_until(lambda: cluster.get_nodes()["filter-1"]["stored_rule_version"] == 2)
    os.kill(cluster.get_nodes()["filter-1"]["pid"], signal.SIGKILL)  # Its next process runs the set on its disk.
    wait_until(lambda: cluster.get_nodes()["filter-1"].get("rule_version") == 2)

    def read_blocks() -> tuple[int, str]:
        return cluster.send_admin_request("tracker-1", "GET", "/v1/rules/blocks")

    wait_until(lambda: "filters run version 2" in read_blocks()[1])
    # An unconfirmed change still reaches the hazard check, so it can replace the pending set.
    status, reply = cluster.send_admin_request("tracker-1", "POST", "/v1/rules/block?source=0.0.0.0/0&for=1h")
    assert status == 409, reply
    assert "confirm" in reply
    explanation = cluster.run_json("explain", "udp", f"{CLIENT}:5000", f"{SERVER}:27015")
    assert explanation["rule_version"] == (2 if explanation["reason"] == "block_rule" else 1), explanation
    for path in partial_paths:
        path.rmdir()
    wait_until(lambda: CLIENT in read_blocks()[1])


def test_a_stop_that_would_freeze_the_rules_is_refused_with_the_remedy(cluster: LocalCluster) -> None:
    nodes = cluster.get_nodes()
    pause_process(nodes["filter-1"]["pid"])  # `up` continues it when it stops.
    wait_until(lambda: not all(peer["is_reachable"] for peer in cluster.get_nodes()["tracker-1"]["peers"]))
    os.kill(nodes["tracker-3"]["pid"], signal.SIGTERM)
    remedy = "too few to change the rules; wait until all voters, or two voters and most filters, run without it"
    wait_until(lambda: remedy in cluster.read_logs()["tracker-3"])
    cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
    assert cluster.get_nodes()["tracker-3"]["pid"] == nodes["tracker-3"]["pid"]

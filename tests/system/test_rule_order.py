"""Rule changes beside a set that is accepted and not active. Each test also omits its trigger."""

import contextlib
import http.client
import json
import os
import signal
import socket
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from probe_network import SERVER
from test_rule_changes import get_rule_names, import_sessions
from test_rules import write_rules

TRACKERS = ("tracker-1", "tracker-2", "tracker-3")


@contextlib.contextmanager
def fail_rule_writes(cluster: LocalCluster, names: Sequence[str]) -> Iterator[None]:
    partial_paths = [cluster.directory / "data" / name / "rules.partial" for name in names]
    wait_until(lambda: all(path.with_suffix("").exists() for path in partial_paths))
    for path in partial_paths:
        path.mkdir()
    try:
        yield
    finally:
        for path in partial_paths:
            path.rmdir()


def start_change(cluster: LocalCluster, target: str, body: str = "") -> socket.socket:
    """Returns once tracker-1 has checked the change: it then answers a half-closed connection with 100 Continue."""
    host, port = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"][0]["admin_address"].split(":")
    token = (cluster.directory / "secrets/admin.token").read_text().strip()
    request = f"POST {target} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    connection = socket.create_connection((host, int(port)), timeout=60)
    connection.sendall(request.encode(), socket.MSG_MORE)  # The FIN arrives with the request.
    connection.shutdown(socket.SHUT_WR)
    connection.recv(1, socket.MSG_PEEK)
    return connection


def read_http_status(connection: socket.socket) -> int:
    with connection, http.client.HTTPResponse(connection) as reply:
        reply.begin()
        return reply.status


def test_concurrent_changes_that_close_all_ports_need_confirmation(cluster: LocalCluster, tmp_path: Path) -> None:
    addresses = [SERVER, "198.51.100.200"]
    open_policy = write_rules(tmp_path, 2).read_text()
    cluster.run("rules", "push", tmp_path / "pushed.toml", "--confirm")
    for address in addresses:
        cluster.run("rules", "add-server", address, "udp/27015")
    import_sessions(cluster, tmp_path, 27015)
    closed_policy = open_policy.replace("version = 2", "version = 100").replace("udp/*", "udp/1")
    (tmp_path / "closed.toml").write_text(closed_policy)
    cluster.run("rules", "remove-server", *addresses)
    assert "--confirm" in cluster.run("rules", "push", tmp_path / "closed.toml", expected_exit_code=1).stderr

    for address in addresses:
        version = cluster.run_json("rules", "add-server", address, "udp/27015")["version"]
    wait_until(lambda: {node.get("stored_rule_version") for node in cluster.get_nodes().values()} == {version})
    with fail_rule_writes(cluster, TRACKERS):
        removal = start_change(cluster, "/v1/rules/servers", json.dumps({"remove": addresses}))
        push = start_change(cluster, "/v1/rules", closed_policy)
    statuses = [read_http_status(removal), read_http_status(push)]
    assert 200 in statuses
    assert statuses != [200, 200]


def test_the_retry_of_an_accepted_change_is_not_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    target = "/v1/rules/block?source=192.0.2.0/24&for=1h&request_id=1"
    with fail_rule_writes(cluster, TRACKERS):
        first_attempt = start_change(cluster, target)
        wait_until(lambda: cluster.get_nodes()["filter-1"].get("stored_rule_version") == 2)
        early_retry = start_change(cluster, target)
        import_sessions(cluster, tmp_path, 27015)
        late_retry = start_change(cluster, target)
    statuses = [read_http_status(connection) for connection in (first_attempt, early_retry, late_retry)]
    assert statuses[:2] == [200, 200]
    assert statuses[2] != 409


def test_a_rollback_activates_no_abandoned_push(cluster: LocalCluster, tmp_path: Path) -> None:
    other_nodes = (*TRACKERS, "filter-2")
    initial_rule_names = get_rule_names(cluster)
    abandoned_policy = write_rules(tmp_path, 2, '[[rule]]\nname = "abandoned"\naction = "deny"\nttl = 1\n').read_text()
    with fail_rule_writes(cluster, other_nodes):
        with start_change(cluster, "/v1/rules?confirm=1", abandoned_policy):
            wait_until(lambda: cluster.get_nodes()["filter-1"].get("stored_rule_version") == 2)
        os.kill(cluster.get_nodes()["filter-1"]["pid"], signal.SIGKILL)  # The supervisor restarts it.
        wait_until(lambda: cluster.get_nodes()["filter-1"].get("rule_version") == 2)
        wait_until(lambda: list(cluster.directory.glob("data/filter-1/rules-history-*02")))
        cluster.stop()
    cluster.start_nodes(*other_nodes)
    wait_until(lambda: cluster.run("cluster", "recover", expected_exit_code=None).returncode == 0)
    push_arguments = ("rules", "push", write_rules(tmp_path, 10), "--confirm")
    wait_until(lambda: cluster.run(*push_arguments, expected_exit_code=None).returncode == 0)
    cluster.stop_nodes(*other_nodes)
    cluster.start()
    dry_run_reply = cluster.send_admin_request("tracker-1", "POST", "/v1/rules/rollback?dry_run=1")[1]
    assert json.loads(dry_run_reply)["restored_version"] != 2

    assert cluster.send_admin_request("filter-1", "POST", "/v1/rules/rollback?confirm=1")[0] == 200
    assert get_rule_names(cluster) == initial_rule_names

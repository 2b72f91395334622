"""The admin port and the monitor port of a real node, through a stock HTTP client."""

import contextlib
import http.client
import json
import re
import resource
import socket
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from probe_network import Network


def send_request(
    cluster: LocalCluster, port_key: str, method: str, path: str, token: str = "", body: bytes | None = None
) -> tuple[int, str]:
    """Sends one request to the last filter."""
    node = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"][-1]
    connection = http.client.HTTPConnection(node[port_key], timeout=10)
    connection.request(method, path, body, headers={"Authorization": f"Bearer {token}"} if token else {})
    response = connection.getresponse()
    return response.status, response.read().decode()


def read_metrics(cluster: LocalCluster) -> dict[str, float]:
    """Returns the samples by name, without the labels that all of them have."""
    text = send_request(cluster, "monitor_address", "GET", "/metrics")[1]
    text = text.replace('node="filter-2",role="filter"', "").replace("{}", "").replace("{,", "{")
    samples = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
    assert len(dict(samples)) == len(samples)
    return {name: float(value) for name, value in samples}


def test_only_the_token_changes_a_node(cluster: LocalCluster) -> None:
    token = (cluster.directory / "secrets" / "admin.token").read_text().strip()
    assert send_request(cluster, "admin_address", "POST", "/v1/drain")[0] == 401
    assert send_request(cluster, "admin_address", "POST", "/v1/drain", token[::-1])[0] == 401
    assert send_request(cluster, "monitor_address", "POST", "/v1/drain", token)[0] == 404
    assert not json.loads(send_request(cluster, "monitor_address", "GET", "/v1/status")[1])["is_draining"]

    status, body = send_request(cluster, "admin_address", "POST", "/v1/drain", token)
    assert (status, json.loads(body)["is_draining"]) == (200, True)


def test_metrics_follow_the_node(cluster: LocalCluster) -> None:
    Network(cluster).establish_session(40000)
    metrics = read_metrics(cluster)
    assert metrics['seawall_sessions{proof="strong"}'] == 1
    assert metrics['seawall_rule_version{stage="running"}'] == 1
    assert metrics["seawall_packets_forwarded_total"] == 1
    assert metrics['seawall_session_stage_seconds_count{stage="apply"}'] > 0
    wait_until(lambda: read_metrics(cluster)["seawall_quorum"] == 1)

    cluster.run("drain", "filter-2")
    metrics = read_metrics(cluster)
    assert (metrics['seawall_state{state="down"}'], metrics["seawall_draining"]) == (1, 1)


def read_memory_bytes(pid: int, field: str) -> int:
    return int(re.search(rf"{field}:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) << 10


@contextlib.contextmanager
def open_idle_connections(cluster: LocalCluster, port_key: str, count: int, first_bytes: bytes) -> Iterator[None]:
    host, port = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"][-1][port_key].split(":")
    with contextlib.ExitStack() as connections:
        for _ in range(count):
            with contextlib.suppress(ConnectionResetError, BrokenPipeError):
                connections.enter_context(socket.create_connection((host, int(port)))).sendall(first_bytes)
        yield


def test_bodies_over_a_limit_are_refused_before_they_are_parsed(cluster: LocalCluster) -> None:
    token = (cluster.directory / "secrets" / "admin.token").read_text().strip()
    pid = cluster.get_nodes()["filter-2"]["pid"]
    peak_bytes = read_memory_bytes(pid, "VmHWM")
    for body, expected_status, expected_text in (
        (b"[" * (16 << 20) + b"]" * (16 << 20), 400, "64 levels"),
        (b"[" + b"{}," * (10 << 20) + b"{}]", 413, "2000000 values"),
        (b" " * (65 << 20), 413, "67108864 bytes"),
    ):
        status, reply = send_request(cluster, "admin_address", "POST", "/v1/bypass", token, body)
        assert read_memory_bytes(pid, "VmHWM") - peak_bytes < 512 << 20
        assert status == expected_status and expected_text in reply


@pytest.mark.parametrize("port_key", ["admin_address", "monitor_address"])
def test_idle_clients_do_not_block_a_port(cluster: LocalCluster, port_key: str) -> None:
    token = (cluster.directory / "secrets" / "admin.token").read_text().strip()
    for first_bytes in (b"", b"GET /v1/sta", b"GET /v1/status HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"):
        with open_idle_connections(cluster, port_key, 600, first_bytes):
            assert send_request(cluster, port_key, "GET", "/v1/status", token)[0] == 200


def test_a_node_that_cannot_create_a_thread_keeps_forwarding(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    node = cluster.get_nodes()["filter-2"]
    if (size := read_memory_bytes(node["pid"], "VmSize")) > 1 << 40:
        pytest.skip("a sanitizer cannot run under an address space limit")
    # Less than the stack of one more thread.
    limits = resource.prlimit(node["pid"], resource.RLIMIT_AS, (size + (4 << 20), resource.RLIM_INFINITY))
    with open_idle_connections(cluster, "admin_address", 100, b"GET"):
        assert not network.is_forwarded(node, 1024) and network.is_forwarded(node, 40000)
    resource.prlimit(node["pid"], resource.RLIMIT_AS, limits)
    assert cluster.get_nodes()["filter-2"]["pid"] == node["pid"]

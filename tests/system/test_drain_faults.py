"""The only other filter fails while filter-1 drains or stops."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import LocalCluster, pause_process, wait_until
from probe_network import ACK, Network, build_tcp_packet


def get_filter_status(cluster: LocalCluster) -> dict:
    return json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])


@pytest.mark.parametrize("request_kind", ["drain", "sigterm"])
def test_filter_returns_if_its_replacement_fails_during_the_wait(cluster: LocalCluster, request_kind: str) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    nodes = cluster.get_nodes()
    # Without a BFD session, the wait for the routers lasts until 5 s after this packet.
    assert network.is_forwarded(nodes["filter-1"], 40000)
    with ThreadPoolExecutor() as executor:
        if request_kind == "drain":
            drain = executor.submit(cluster.run, "drain", "filter-1", expected_exit_code=1)
        else:
            os.kill(nodes["filter-1"]["pid"], signal.SIGTERM)
        wait_until(lambda: get_filter_status(cluster)["is_draining"])
        pause_process(nodes["filter-2"]["pid"])  # `up` continues it when it stops.
    if request_kind == "drain":
        assert "filter" in drain.result().stderr
    else:
        wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-1"], 10)
    wait_until(lambda: get_filter_status(cluster)["state"] == "ready")
    assert get_filter_status(cluster)["pid"] == nodes["filter-1"]["pid"]
    assert network.is_forwarded(nodes["filter-1"], 40000)


@pytest.mark.parametrize("fault", ["bfd", "pause"])
def test_filter_returns_if_its_replacement_fails_during_a_stop_without_a_primary(
    cluster: LocalCluster, connect_router, fault: str
) -> None:
    router = connect_router(cluster)
    network = Network(cluster)
    network.establish_session(40000)
    nodes = cluster.get_nodes()
    for name in ("tracker-1", "tracker-2"):
        pause_process(nodes[name]["pid"])  # `up` continues them when it stops.
    wait_until(lambda: get_filter_status(cluster)["state"] == "degraded")
    # The wait for the routers ends 250 ms after the last packet, which is before ReplacementMonitor reports a failure.
    packet = build_tcp_packet(40000, ACK, 1001, 5001, is_inbound=True)
    with network.repeat_packet(nodes["filter-1"], packet, interval_seconds=0.01):
        os.kill(nodes["filter-1"]["pid"], signal.SIGTERM)
        wait_until(lambda: get_filter_status(cluster)["is_draining"])
        if fault == "bfd":
            router.disconnect_node("filter-2")
        else:
            os.kill(nodes["filter-2"]["pid"], signal.SIGSTOP)
    wait_until(lambda: "returning to service" in cluster.read_logs()["filter-1"], 10)
    wait_until(lambda: get_filter_status(cluster)["connected_router_count"] == 1)
    assert get_filter_status(cluster)["pid"] == nodes["filter-1"]["pid"]


def pause_other_nodes(nodes: dict[str, dict]) -> None:
    """Isolates filter-1. `up` continues the nodes when it stops."""
    pids = [node["pid"] for name, node in nodes.items() if name != "filter-1"]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        pause_process(pid)  # Waits until the signal has taken effect.


@pytest.mark.parametrize("request_kind", ["drain", "sigterm"])
def test_filter_returns_if_it_loses_all_nodes_during_the_wait(cluster: LocalCluster, request_kind: str) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    nodes = cluster.get_nodes()
    # Without a BFD session, the wait for the routers lasts until 5 s after this packet.
    assert network.is_forwarded(nodes["filter-1"], 40000)
    with ThreadPoolExecutor() as executor:
        if request_kind == "drain":
            drain = executor.submit(cluster.run, "drain", "filter-1", expected_exit_code=1)
        else:
            os.kill(nodes["filter-1"]["pid"], signal.SIGTERM)
        wait_until(lambda: get_filter_status(cluster)["is_draining"])
        pause_other_nodes(nodes)
    if request_kind == "drain":
        assert "returned to service" in drain.result().stderr
    else:
        wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-1"], 15)
    wait_until(lambda: get_filter_status(cluster)["state"] == "degraded")
    assert get_filter_status(cluster)["pid"] == nodes["filter-1"]["pid"]
    assert network.is_forwarded(nodes["filter-1"], 40000)


def test_drained_filter_stays_if_it_loses_all_nodes_during_its_stop(cluster: LocalCluster, connect_router) -> None:
    connect_router(cluster)
    network = Network(cluster)
    network.establish_session(40000)
    cluster.run("drain", "filter-1")
    nodes = cluster.get_nodes()
    pause_other_nodes(nodes)
    os.kill(nodes["filter-1"]["pid"], signal.SIGTERM)
    wait_until(lambda: get_filter_status(cluster)["state"] == "degraded")
    assert network.is_forwarded(nodes["filter-1"], 40000)
    wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-1"], 15)
    assert get_filter_status(cluster)["pid"] == nodes["filter-1"]["pid"]


def test_drained_filter_returns_after_sigint_to_its_replacement(cluster: LocalCluster) -> None:
    pid = cluster.get_nodes()["filter-2"]["pid"]
    supervisor_pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    cluster.run("drain", "filter-1")
    pause_process(supervisor_pid)  # Otherwise `up` restarts filter-2.
    try:
        os.kill(pid, signal.SIGINT)
        wait_until(lambda: get_filter_status(cluster)["state"] == "ready", 3)
    finally:
        os.kill(supervisor_pid, signal.SIGCONT)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="5 s without a session's packet count as a changed route")
def test_a_drain_is_refused_while_a_router_without_bfd_has_silent_sessions(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    wait_until(lambda: network.is_forwarded(cluster.get_nodes()["filter-1"], 40000))
    assert cluster.run("drain", "filter-1", expected_exit_code=None).returncode == 1

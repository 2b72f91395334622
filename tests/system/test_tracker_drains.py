"""The drain of a tracker does not make the others take their mirror for silent."""

import time
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from packets import build_udp
from probe_network import CLIENT, SERVER, SERVER_PORT, Network
from test_rules import write_rules


def test_a_drain_after_refused_joins_withdraws_no_other_tracker(
    cluster: LocalCluster, connect_router, tmp_path: Path
) -> None:
    connect_router(cluster)
    cluster.run("rules", "push", write_rules(tmp_path, 2, "[limits.default]\nmax_sessions = 10\n"))
    network = Network(cluster)
    trackers = [node for node in cluster.get_nodes().values() if node["role"] == "tracker"]
    for port in range(40000, 40600):
        tracker = trackers[port % len(trackers)]
        for payload in (b"data-1", b"data-2", b"data-3"):
            network.send_packet(tracker, build_udp(CLIENT, port, SERVER, SERVER_PORT, payload))
            network.send_packet(tracker, build_udp(SERVER, SERVER_PORT, CLIENT, port, payload.upper()))
    wait_until(lambda: cluster.get_nodes()["filter-1"]["session_count"] > 0)
    time.sleep(1)  # Between kResponseTimeout (400 ms) and SummaryLog::kRetention (3 s).
    cluster.run("drain", "tracker-1")

    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert not any(node["is_mirror_silent"] for node in cluster.get_nodes().values())


def test_a_drain_after_a_burst_of_joins_withdraws_no_other_tracker(cluster: LocalCluster, connect_router) -> None:
    join_count = 300
    connect_router(cluster)
    network = Network(cluster)
    trackers = [node for node in cluster.get_nodes().values() if node["role"] == "tracker"]
    for port in range(40000, 40000 + join_count):
        tracker = trackers[port % len(trackers)]
        for payload in (b"data-1", b"data-2", b"data-3"):
            network.send_packet(tracker, build_udp(CLIENT, port, SERVER, SERVER_PORT, payload))
            network.send_packet(tracker, build_udp(SERVER, SERVER_PORT, CLIENT, port, payload.upper()))
    wait_until(lambda: cluster.get_nodes()["filter-1"]["session_count"] >= join_count // 2)
    time.sleep(1)  # Between kResponseTimeout (400 ms) and SummaryLog::kRetention (3 s).
    cluster.run("drain", "tracker-1")

    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert not any(node["is_mirror_silent"] for node in cluster.get_nodes().values())

"""Nodes with the most workers."""

import contextlib
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from probe_network import Network

FLOW_COUNT = 500  # Nearly every worker of the two trackers owns one.


def test_nodes_with_64_workers_establish_and_forward_sessions(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path / "site", "--workers", 64, "--trackers", 2, "--filters", 1, "--max-sessions", 2000)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        network = cleanup.enter_context(Network(cluster.start()))

        def mirror_flows() -> bool:
            for port in range(2000, 2000 + FLOW_COUNT):
                network.mirror_exchange("203.0.113.7", port)
            return all(node["session_count"] == FLOW_COUNT for node in cluster.get_nodes().values())

        wait_until(mirror_flows, 60)
        network.establish_session(5000)


def test_overlapping_summary_ports_are_refused(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path / "site")
    path = cluster.directory / "cluster.toml"
    original = path.read_text()
    for worker_count, message in ((64, "summary_address of worker"), (65, "from 1 to 64")):
        path.write_text(original.replace("workers = 1", f"workers = {worker_count}"))
        assert message in cluster.run("status", expected_exit_code=1).stderr

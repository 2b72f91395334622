"""`seawall upgrade --force` beside dead nodes."""

import contextlib
import os
import signal
from collections.abc import Callable
from pathlib import Path

from local_cluster import LocalCluster, pause_process, wait_until
from test_drain_faults import get_filter_status
from test_upgrade import interrupt_upgrade


def test_a_forced_upgrade_restarts_a_node_of_the_insert_quorum(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 3).start()
    nodes = cluster.get_nodes()
    with contextlib.ExitStack() as cleanup:
        for name in ("tracker-3", "filter-3"):
            cleanup.callback(os.kill, nodes[name]["pid"], signal.SIGCONT)
            pause_process(nodes[name]["pid"])
        wait_until(lambda: sum(node["state"] == "ready" for node in cluster.get_nodes().values()) == 4)
        arguments = ("--force", "--skip", "tracker-3", "--skip", "filter-3", "--settle", 0, "--timeout", 8)
        result = cluster.run("upgrade", *arguments, expected_exit_code=None)
    assert result.returncode == 0, result.stderr


def test_force_beside_dead_nodes_does_not_drain_the_last_filter_of_a_router(create_cluster, connect_router) -> None:
    cluster = create_cluster("--filters", 3).start()
    connect_router(cluster).disconnect_node("filter-2")
    wait_until(lambda: cluster.get_nodes()["filter-2"].get("connected_router_count") == 0)
    nodes = cluster.get_nodes()
    with contextlib.ExitStack() as cleanup:
        for name in ("tracker-3", "filter-3"):
            cleanup.callback(os.kill, nodes[name]["pid"], signal.SIGCONT)
            pause_process(nodes[name]["pid"])
        wait_until(lambda: sum(node["state"] == "ready" for node in cluster.get_nodes().values()) == 4)
        arguments = ("--force", "--skip", "tracker-3", "--skip", "filter-3", "--settle", 0, "--timeout", 3)
        error = cluster.run("upgrade", *arguments, expected_exit_code=1).stderr
    assert "stopping filter-1 would leave no ready filter with BFD to every router" in error


def test_a_filter_of_the_insert_quorum_returns_if_its_replacement_fails_before_its_restart(
    create_cluster, connect_router, tmp_path: Path
) -> None:
    cluster = create_cluster("--filters", 3).start()
    router = connect_router(cluster)
    nodes = cluster.get_nodes()
    for name in ("tracker-3", "filter-3"):
        pause_process(nodes[name]["pid"])  # `up` continues them when it stops.
    wait_until(lambda: sum(node["state"] == "ready" for node in cluster.get_nodes().values()) == 4)
    marker = tmp_path / "drained"

    def disconnect_replacement() -> bool:
        wait_until(marker.exists)
        assert get_filter_status(cluster)["is_draining"]
        router.disconnect_node("filter-2")
        return wait_until(lambda: get_filter_status(cluster)["state"] == "ready")

    arguments = ("--force", "--skip", "tracker-3", "--skip", "filter-3")
    interrupt_upgrade(cluster, disconnect_replacement, *arguments, "--restart-command", f"touch '{marker}'; sleep 300")


def test_an_unforced_upgrade_refuses_a_voter_that_the_quorum_needs_before_it_drains(create_cluster) -> None:
    cluster = create_cluster("--filters", 4).start()
    for name in ("filter-3", "filter-4"):
        pause_process(cluster.get_nodes()[name]["pid"])  # `up` continues them when it stops.
    arguments = ("--skip", "filter-3", "--skip", "filter-4", "--settle", 0)
    error = cluster.run("upgrade", *arguments, expected_exit_code=1).stderr
    assert "2 of 3 voters and 2 of 4 filters, too few to change the rules" in error
    voters = [node for node in cluster.get_nodes().values() if node.get("is_voter")]
    assert [(node["state"], node["is_stop_pending"]) for node in voters] == [("ready", False)] * 3

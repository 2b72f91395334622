"""`seawall upgrade --force` beside dead nodes."""

import contextlib
import os
import signal
from collections.abc import Callable

from local_cluster import LocalCluster, pause_process, wait_until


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

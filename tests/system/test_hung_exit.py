"""A node exits although one of its threads hangs."""

import os
import signal

import pytest
from local_cluster import LocalCluster
from paused_thread import pause_thread


def test_up_exits_with_1_after_it_kills_a_hung_node(cluster: LocalCluster) -> None:
    with pause_thread(cluster.get_nodes()["tracker-2"]["pid"], "disk-image"):
        supervisor, cluster.supervisor = cluster.supervisor, None
        assert supervisor is not None
        supervisor.send_signal(signal.SIGINT)
        exit_code = supervisor.wait(60)

    assert exit_code == 1


def test_a_voter_whose_disk_thread_hangs_exits(cluster: LocalCluster) -> None:
    pid = cluster.get_nodes()["tracker-2"]["pid"]
    with pause_thread(pid, "disk-image") as tracer:
        os.kill(pid, signal.SIGINT)
        tracer.join(15)  # docs/protocol.md allows 10 s for the image.
        has_exited = not tracer.is_alive()
    cluster.wait_until_ready()

    assert has_exited


@pytest.mark.parametrize("thread_name", ["history", "disk-files"])
def test_a_voter_whose_history_thread_hangs_exits(cluster: LocalCluster, thread_name: str) -> None:
    pid = cluster.get_nodes()["tracker-2"]["pid"]
    with pause_thread(pid, thread_name) as tracer:
        os.kill(pid, signal.SIGINT)
        tracer.join(15)  # The stop timeout of `up`.
        has_exited = not tracer.is_alive()
    cluster.wait_until_ready()

    assert has_exited

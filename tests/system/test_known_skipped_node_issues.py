"""Rollbacks of a node that was skipped, and then got the new build outside the upgrade."""

import os
import signal
from pathlib import Path

from local_cluster import LocalCluster, pause_process, wait_until
from test_upgrade import NO_SETTLING, copy_as_another_build, get_field


def test_a_rollback_restores_a_skipped_node_that_returned_with_the_new_build(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    expected_builds = get_field(cluster, "build")
    binary = copy_as_another_build(tmp_path / "new")
    pid = cluster.get_nodes()["filter-1"]["pid"]
    pause_process(pid)
    try:
        cluster.run("upgrade", "--binary", binary, "--force", "--skip", "filter-1", *NO_SETTLING)
        link = cluster.directory / "run/filter-1.binary"
        link.unlink(missing_ok=True)
        link.symlink_to(binary)
    finally:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.get_nodes()["filter-1"].get("pid", pid) != pid)
    cluster.wait_until_ready()
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    builds = get_field(cluster, "build")

    assert builds == expected_builds

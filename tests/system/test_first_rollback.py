"""The first `rules rollback` after an upgrade from commit 1fad856."""

import shutil
import tomllib
from collections.abc import Callable

from local_cluster import LocalCluster
from test_earlier_files import RELEASED_FIXTURE


def get_server_addresses(cluster: LocalCluster) -> set[str]:
    return {server["address"] for server in tomllib.loads(cluster.run("rules", "show").stdout)["server"]}


def test_the_first_rollback_keeps_the_last_server_that_the_release_added(
    create_cluster: Callable[..., LocalCluster],
) -> None:
    cluster = create_cluster()
    # In the fixture, version 2 is a push and version 3 adds a server.
    shutil.copytree(RELEASED_FIXTURE / "site", cluster.directory, dirs_exist_ok=True, copy_function=shutil.copyfile)
    cluster.start()
    cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
    expected_addresses = get_server_addresses(cluster)
    result = cluster.run("rules", "rollback", expected_exit_code=1)
    assert "whether version 3 was a push or an edit" in result.stderr
    assert get_server_addresses(cluster) == expected_addresses
    cluster.run("rules", "rollback", 2, "--servers", "keep")
    assert get_server_addresses(cluster) == expected_addresses

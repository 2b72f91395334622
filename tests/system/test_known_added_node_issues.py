"""Rollbacks of a node that was added during an unfinished upgrade or rollback."""

from pathlib import Path

from local_cluster import LocalCluster
from test_upgrade import NO_SETTLING, copy_as_another_build, get_field
from test_upgrade_crashes import make_restart_command


def test_a_rollback_restores_a_node_that_was_added_during_an_unfinished_rollback(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    expected_builds = set(get_field(cluster, "build").values())
    install_command = f"""ln -sf '{get_field(cluster, "binary")["filter-1"]}' run/"$SEAWALL_NODE".binary"""
    restore_command = make_restart_command(cluster, install_command)
    failing_command = f'case "$SEAWALL_NODE" in filter-*) exit 1;; esac\n{restore_command}'
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    new_binary = get_field(cluster, "binary")["filter-1"]
    cluster.run("upgrade", "--rollback", "--restart-command", failing_command, *NO_SETTLING, expected_exit_code=1)
    (cluster.directory / "run/filter-3.binary").symlink_to(new_binary)
    cluster.run("cluster", "add", "filter-3", "--role", "filter")
    cluster.wait_until_ready()
    cluster.run("upgrade", "--binary", new_binary, *NO_SETTLING)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    builds = get_field(cluster, "build")
    assert {build for name, build in builds.items() if name != "filter-3"} == expected_builds

    assert builds["filter-3"] in expected_builds

"""An upgrade that replaces an unfinished rollback."""

from pathlib import Path

from local_cluster import LocalCluster
from test_upgrade import NO_SETTLING, get_field
from test_upgrade_crashes import count_builds, make_restart_command, run_incomplete_upgrade


def test_retry_after_a_failed_rollback_fails_if_a_node_keeps_its_build(cluster: LocalCluster, tmp_path: Path) -> None:
    builds, binary = get_field(cluster, "build"), get_field(cluster, "binary")["filter-1"]
    command = run_incomplete_upgrade(cluster, tmp_path)
    rollback_arguments = ("--rollback", "--restart-command", make_restart_command(cluster))
    cluster.run("upgrade", *rollback_arguments, *NO_SETTLING, expected_exit_code=1)
    cluster.wait_until_ready()
    result = cluster.run("upgrade", "--restart-command", command, *NO_SETTLING, expected_exit_code=None)
    assert count_builds(cluster) == 2
    assert result.returncode == 1

    restore_command = make_restart_command(cluster, f"""ln -sf '{binary}' run/"$SEAWALL_NODE".binary""")
    cluster.run("upgrade", "--rollback", "--restart-command", restore_command, *NO_SETTLING)
    assert get_field(cluster, "build") == builds

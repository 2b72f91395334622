"""Bugs of empty values, rollbacks and stops; journal/bugs/options-*.md describe them."""

import os
import signal
from pathlib import Path

import pytest
from local_cluster import LocalCluster
from test_known_maintenance_issues import pause_thread
from test_upgrade import NO_SETTLING, copy_as_another_build, get_field


def test_an_empty_name_removes_the_name_of_a_server(cluster: LocalCluster) -> None:
    arguments = ("rules", "add-server", "198.51.100.66", "udp/2")
    cluster.run(*arguments, "--name", "first-customer")
    assert "first-customer" in cluster.run("rules", "show").stdout

    cluster.run(*arguments, "--replace", "--name", "")
    assert "first-customer" not in cluster.run("rules", "show").stdout


def test_a_rollback_keeps_the_build_that_a_skipped_node_had_before_the_upgrade(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    arguments = ("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), "--force", *NO_SETTLING)
    cluster.run(*arguments, "--skip", "filter-1")
    expected_builds = get_field(cluster, "build")
    cluster.run(*arguments, "--skip", "filter-2")
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)

    assert get_field(cluster, "build") == expected_builds


def test_an_empty_value_after_an_equals_sign_does_not_consume_dry_run(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "add-server", "198.51.100.66", "udp/2")
    expected_rules = cluster.run("rules", "show").stdout
    inventory = tmp_path / "inventory.csv"
    inventory.write_text("address,services\n198.51.100.77,udp/1\n")
    arguments = ("rules", "import", inventory, "--remove-others")
    cluster.run(*arguments, "--author", "", "--dry-run")
    assert cluster.run("rules", "show").stdout == expected_rules
    cluster.run(*arguments, "--author=", "--dry-run", expected_exit_code=None)
    active_rules = cluster.run("rules", "show").stdout

    assert active_rules == expected_rules


@pytest.mark.parametrize("thread_name", ["history", "disk-files"])
def test_a_voter_whose_history_thread_hangs_exits(cluster: LocalCluster, thread_name: str) -> None:
    pid = cluster.get_nodes()["tracker-2"]["pid"]
    with pause_thread(pid, thread_name) as tracer:
        os.kill(pid, signal.SIGINT)
        tracer.join(15)  # The stop timeout of `up`.
        has_exited = not tracer.is_alive()
    cluster.wait_until_ready()

    assert has_exited

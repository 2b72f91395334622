"""`seawall upgrade --rollback` with added, skipped and hung nodes, and after unfinished attempts."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

from local_cluster import SEAWALL, LocalCluster, pause_process, wait_until
from paused_thread import pause_thread
from test_node_lifecycle import wait_for_state
from test_upgrade import NO_SETTLING, copy_as_another_build, count_builds, get_field, interrupt_upgrade
from test_upgrade_crashes import make_restart_command, run_incomplete_upgrade


def test_a_rollback_restores_a_hung_node_that_was_added_after_the_upgrade(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    expected_builds = set(get_field(cluster, "build").values())
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    cluster.run("cluster", "add", "filter-3", "--role", "filter")
    cluster.wait_until_ready()
    pause_process(cluster.get_nodes()["filter-3"]["pid"])

    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    assert set(get_field(cluster, "build").values()) == expected_builds


def test_a_rollback_undoes_both_upgrades_of_a_node_that_the_second_one_skipped_at_first(
    create_cluster, tmp_path: Path
) -> None:
    cluster = create_cluster("--filters", 3).start()
    expected_builds = get_field(cluster, "build")
    first, second = copy_as_another_build(tmp_path / "first"), copy_as_another_build(tmp_path / "second")
    with second.open("ab") as binary:
        binary.write(b"second build")
    interrupt_upgrade(cluster, lambda: count_builds(cluster) == 2, "--binary", first, "--settle", 60)
    cluster.wait_until_ready()
    cluster.run("upgrade", "--binary", second, "--skip", "filter-1", *NO_SETTLING)
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)

    assert get_field(cluster, "build") == expected_builds


def test_a_rollback_restores_a_node_whose_worker_hangs(cluster: LocalCluster, tmp_path: Path) -> None:
    expected_builds = get_field(cluster, "build")
    binary = copy_as_another_build(tmp_path / "new")
    interrupt_upgrade(cluster, lambda: count_builds(cluster) == 2, "--binary", binary, "--settle", 60)
    cluster.wait_until_ready()
    command = [SEAWALL, "upgrade", "--rollback", "--settle", "0", "--timeout", "10", "--cluster", cluster.directory]
    with pause_thread(cluster.get_nodes()["filter-1"]["pid"], "worker-0"):
        wait_for_state(cluster, "filter-1", "down")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as rollback:
            # After a failed step, the command waits 60 s for the old process to resume.
            if any("resuming filter-1" in line for line in rollback.stderr):
                rollback.kill()
    cluster.wait_until_ready()

    assert rollback.returncode == 0
    assert get_field(cluster, "build") == expected_builds


def test_a_rollback_restores_a_node_that_was_added_before_a_resume(cluster: LocalCluster, tmp_path: Path) -> None:
    expected_builds = set(get_field(cluster, "build").values())
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    cluster.run("cluster", "add", "filter-3", "--role", "filter")
    cluster.wait_until_ready()
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)

    assert set(get_field(cluster, "build").values()) == expected_builds


def test_a_rollback_restores_two_voters_whose_workers_hang(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    with contextlib.ExitStack() as stack:
        for name in ("tracker-1", "tracker-2"):
            stack.enter_context(pause_thread(cluster.get_nodes()[name]["pid"], "worker-0"))
            wait_for_state(cluster, name, "down")
        rollback = cluster.run("upgrade", "--rollback", *NO_SETTLING, expected_exit_code=None)
    cluster.wait_until_ready()

    assert rollback.returncode == 0, rollback.stderr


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


def test_a_rollback_to_commit_6a3d1eb_is_refused_while_a_token_exists(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    plan_path = cluster.directory / "run/upgrade.json"
    plan = json.loads(plan_path.read_text())
    for step in plan["steps"]:
        step["previous_rule_format"] = 2  # As that commit reports.
    plan_path.write_text(json.dumps(plan))
    cluster.run("tokens", "create", "panel", "--scope", "servers:read")
    process_ids = get_field(cluster, "pid")

    assert "cannot read the setting token" in cluster.run("upgrade", "--rollback", expected_exit_code=1).stderr
    assert get_field(cluster, "pid") == process_ids

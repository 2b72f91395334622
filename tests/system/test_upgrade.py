"""`seawall upgrade` on real nodes.

seawall upgrade --> seawall up --> 3 trackers and 2 filters <-- Network (probe_network.py)
"""

import json
import os
import shlex
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import SEAWALL, LocalCluster, pause_process, wait_until
from probe_network import Network

NO_SETTLING = ("--settle", 0)


def get_field(cluster: LocalCluster, field: str) -> dict[str, object]:
    return {name: node[field] for name, node in cluster.get_nodes().items()}


def copy_as_another_build(path: Path) -> Path:
    shutil.copy(SEAWALL, path)
    with path.open("ab") as binary:
        binary.write(b"another build")
    return path


def count_builds(cluster: LocalCluster) -> int:
    return len({node["build"] for node in cluster.get_nodes().values() if "build" in node})


def interrupt_upgrade(cluster: LocalCluster, has_begun: Callable[[], object], *arguments: object) -> None:
    with subprocess.Popen([SEAWALL, "upgrade", *map(str, arguments), "--cluster", cluster.directory]) as process:
        try:
            wait_until(has_begun)
        finally:
            process.terminate()


def test_an_upgrade_and_its_rollback_keep_sessions(cluster: LocalCluster, tmp_path: Path) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    old_builds = get_field(cluster, "build")
    primary = cluster.get_nodes()["filter-1"]["primary"]

    output = cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING).stdout
    assert f"[5/5] {primary}" in output
    new_builds = set(get_field(cluster, "build").values())
    assert len(new_builds) == 1
    assert new_builds.isdisjoint(old_builds.values())
    network.require_session_everywhere(40000)

    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    assert get_field(cluster, "build") == old_builds
    network.require_session_everywhere(40000)


def test_a_broken_build_stops_at_the_first_node_and_rolls_back(cluster: LocalCluster, tmp_path: Path) -> None:
    broken = tmp_path / "broken"
    broken.write_text("#!/bin/sh\nexit 1\n")
    broken.chmod(0o755)
    old_pids = get_field(cluster, "pid")

    error = cluster.run("upgrade", "--binary", broken, "--timeout", 1, expected_exit_code=1).stderr
    assert "filter-1 is not back in service" in error
    assert get_field(cluster, "pid") == {**old_pids, "filter-1": None}

    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    cluster.wait_until_ready()
    assert {**get_field(cluster, "pid"), "filter-1": None} == {**old_pids, "filter-1": None}


def test_a_failed_restart_command_returns_the_node_and_can_be_resumed(cluster: LocalCluster, tmp_path: Path) -> None:
    for name, pid in get_field(cluster, "pid").items():
        (tmp_path / name).write_text(str(pid))
    pid_file = tmp_path / "filter-2"
    pid_file.rename(tmp_path / "hidden")
    command = f'cd {shlex.quote(str(tmp_path))} && kill "$(cat $SEAWALL_NODE)" && echo $SEAWALL_NODE >> restarted'

    error = cluster.run("upgrade", "--restart-command", command, *NO_SETTLING, expected_exit_code=1).stderr
    assert "the restart command for filter-2" in error
    cluster.wait_until_ready()

    (tmp_path / "hidden").rename(pid_file)
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    assert sorted((tmp_path / "restarted").read_text().split()) == sorted(cluster.get_nodes())


def test_an_unhealthy_cluster_is_not_upgraded(cluster: LocalCluster) -> None:
    cluster.run("drain", "tracker-2")
    old_pids = get_field(cluster, "pid")
    assert "tracker-2 is down" in cluster.run("upgrade", expected_exit_code=1).stderr
    assert get_field(cluster, "pid") == old_pids


def test_the_smallest_cluster_is_upgraded_only_by_force(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--trackers", 2, "--filters", 1).start()
    network = Network(cluster)
    network.establish_session(40000)
    old_pids = set(get_field(cluster, "pid").values())
    assert "--force" in cluster.run("upgrade", expected_exit_code=1).stderr
    assert set(get_field(cluster, "pid").values()) == old_pids

    cluster.run("upgrade", "--force", *NO_SETTLING)
    assert old_pids.isdisjoint(get_field(cluster, "pid").values())
    network.require_session_everywhere(40000)


@pytest.mark.parametrize("role", ["filter", "tracker"])
def test_a_rollback_restores_a_role_that_has_failed_entirely(cluster: LocalCluster, tmp_path: Path, role: str) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    old_builds = get_field(cluster, "build")
    binary = copy_as_another_build(tmp_path / "new")
    cluster.run("upgrade", "--binary", binary, *NO_SETTLING)
    binary.chmod(0o644)
    for node in cluster.get_nodes().values():
        if node["role"] == role:
            os.kill(node["pid"], signal.SIGKILL)

    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    assert get_field(cluster, "build") == old_builds
    network.require_session_everywhere(40000)
    network.establish_session(40001)


def test_a_rollback_ends_a_build_that_hangs(cluster: LocalCluster, tmp_path: Path) -> None:
    old_builds = get_field(cluster, "build")
    hanging = tmp_path / "hanging"
    hanging.write_text("#!/bin/sh\ntrap '' TERM\nexec sleep 300\n")
    hanging.chmod(0o755)
    interrupt_upgrade(cluster, lambda: get_field(cluster, "pid")["filter-1"] is None, "--binary", hanging)
    cluster.run("upgrade", "--rollback", "--timeout", 30, *NO_SETTLING)
    assert get_field(cluster, "build") == old_builds


def test_resume_continues_a_refused_rollback(cluster: LocalCluster, tmp_path: Path) -> None:
    old_builds = get_field(cluster, "build")
    arguments = ("--binary", copy_as_another_build(tmp_path / "new"), "--settle", 300)
    interrupt_upgrade(cluster, lambda: count_builds(cluster) == 2, *arguments)
    cluster.wait_until_ready()
    cluster.run("drain", "tracker-3")
    assert "--resume" in cluster.run("upgrade", "--rollback", expected_exit_code=1).stderr
    cluster.run("drain", "tracker-3", "--resume")
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    assert get_field(cluster, "build") == old_builds


def test_a_skipped_node_does_not_merge_two_upgrades(
    create_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = create_cluster("--filters", 3).start()
    arguments = ("--binary", copy_as_another_build(tmp_path / "second"), "--settle", 300)
    interrupt_upgrade(cluster, lambda: count_builds(cluster) == 2, *arguments)
    cluster.wait_until_ready()
    assert "nodes: filter-3" in cluster.run("upgrade", "--resume", "--skip", "filter-3", *NO_SETTLING).stdout
    builds = get_field(cluster, "build")

    cluster.run("upgrade", "--binary", shutil.which("false"), "--timeout", 1, expected_exit_code=1)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    assert get_field(cluster, "build") == builds


def test_skipped_and_added_nodes_get_the_new_build(create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    cluster = create_cluster("--filters", 3).start()
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), "--skip", "filter-3", *NO_SETTLING)
    assert count_builds(cluster) == 2
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    assert count_builds(cluster) == 1
    assert "nothing to resume" in cluster.run("upgrade", "--resume", expected_exit_code=1).stderr
    cluster.run("cluster", "add", "filter-4", "--role", "filter")
    cluster.wait_until_ready()
    assert count_builds(cluster) == 1


def test_the_old_process_of_a_paused_node_is_not_accepted(cluster: LocalCluster) -> None:
    cluster.run("upgrade", "--restart-command", "false", expected_exit_code=1)
    pid = cluster.get_nodes()["filter-1"]["pid"]
    pause_process(pid)
    arguments = ("--resume", "--restart-command", f"kill -CONT {pid}", "--timeout", 2)
    error = cluster.run("upgrade", *arguments, expected_exit_code=1).stderr
    assert "filter-1 is not back in service after 2 s: it is still running its old process" in error


def test_a_filter_without_a_router_stops_every_attempt(cluster: LocalCluster, connect_router) -> None:
    connect_router(cluster).disconnect_node("filter-1")
    wait_until(lambda: get_field(cluster, "connected_router_count")["filter-1"] == 0)
    for arguments in ([], ["--resume"]):
        assert "filter-1 is not back" in cluster.run("upgrade", *arguments, "--timeout", 3, expected_exit_code=1).stderr


def test_force_does_not_drain_the_last_filter_of_a_router(create_cluster, connect_router) -> None:
    cluster = create_cluster("--trackers", 2, "--filters", 2).start()
    connect_router(cluster).disconnect_node("filter-2")
    wait_until(lambda: get_field(cluster, "connected_router_count")["filter-2"] == 0)
    old_pids = get_field(cluster, "pid")
    assert "BFD to every router" in cluster.run("upgrade", "--force", expected_exit_code=1).stderr
    assert get_field(cluster, "pid") == old_pids


def test_a_hanging_restart_command_is_ended_and_its_node_returns(cluster: LocalCluster, tmp_path: Path) -> None:
    error = cluster.run("upgrade", "--restart-command", "sleep 300; true", "--timeout", 1, expected_exit_code=1).stderr
    assert "did not end within --timeout" in error
    assert not any(get_field(cluster, "is_draining").values())

    marker = tmp_path / "started"
    interrupt_upgrade(cluster, marker.exists, "--resume", "--restart-command", f"touch {marker}; sleep 300")
    assert not any(get_field(cluster, "is_draining").values())


def test_a_rollback_accepts_a_restored_program_file(cluster: LocalCluster, tmp_path: Path) -> None:
    installed = copy_as_another_build(tmp_path / "installed")
    cluster.run("upgrade", "--binary", installed, *NO_SETTLING)
    builds = get_field(cluster, "build")
    Path(shutil.copy("/bin/false", tmp_path / "broken")).rename(installed)
    cluster.run("upgrade", "--timeout", 1, expected_exit_code=1)
    assert "restore that file" in cluster.run("upgrade", "--rollback", expected_exit_code=1).stderr
    copy_as_another_build(tmp_path / "restored").rename(installed)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)
    assert get_field(cluster, "build") == builds


def test_a_rolling_restart_removes_a_running_router(cluster: LocalCluster, connect_router) -> None:
    connect_router(cluster)
    path = cluster.directory / "cluster.toml"
    old_line = f'bfd_address = "127.0.0.1:{cluster.base_port}"'
    path.write_text(path.read_text().replace(old_line, f'{old_line}\nnode_role = "filter"'))
    cluster.run("upgrade", "--timeout", 30, *NO_SETTLING)
    assert get_field(cluster, "router_count")["tracker-1"] == 0


def test_failed_nodes_get_no_build_that_cannot_read_their_rules(cluster: LocalCluster, tmp_path: Path) -> None:
    binary = copy_as_another_build(tmp_path / "new")
    cluster.run("upgrade", "--binary", binary, *NO_SETTLING)
    cluster.run("rules", "block", "12.0.0.1", "--for", "1h")
    rules = cluster.run("rules", "show").stdout
    binary.chmod(0o644)
    for node in cluster.get_nodes().values():
        os.kill(node["pid"], signal.SIGKILL)

    plan = (cluster.directory / "run/upgrade.json").read_text()
    error = cluster.run("upgrade", "--rollback", "--binary", shutil.which("false"), expected_exit_code=1).stderr
    assert (cluster.directory / "run/upgrade.json").read_text() == plan
    assert "cannot read the rule set of" in error
    assert {link.resolve() for link in cluster.directory.glob("run/*.binary")} == {binary.resolve()}

    cluster.run("upgrade", "--rollback", "--binary", SEAWALL, *NO_SETTLING)
    assert cluster.run("rules", "show").stdout == rules


def test_the_outdated_rules_of_a_hung_node_do_not_prevent_a_rollback(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    cluster.run("rules", "block", "12.0.0.1", "--for", "1h")
    wait_until(lambda: cluster.get_nodes()["filter-1"]["stored_rule_version"] == 2)
    pause_process(cluster.get_nodes()["filter-1"]["pid"])
    cluster.run("rules", "unblock", "12.0.0.1")
    program = tmp_path / "reads-no-format-2"
    program.write_text(f'#!/bin/sh\n[ "$1" != rules ] && exec {shlex.quote(str(SEAWALL))} "$@"\n')
    program.chmod(0o755)
    error = cluster.run("upgrade", "--rollback", "--binary", program, expected_exit_code=1).stderr
    assert "filter-1 restarted with build" in error  # The script's build differs from that of its process.


@pytest.mark.parametrize("arguments", [(), ("--force",)], ids=["unforced", "forced"])
def test_a_rollback_to_commit_1fad856_is_refused(cluster: LocalCluster, tmp_path: Path, arguments: tuple) -> None:
    cluster.run("upgrade", "--restart-command", "false", expected_exit_code=1)
    plan_path = cluster.directory / "run/upgrade.json"
    plan = json.loads(plan_path.read_text())
    for step in plan["steps"]:
        assert step.pop("previous_rule_format") >= 2  # Without it, the plan is one of that commit.
    plan_path.write_text(json.dumps(plan))
    marker = tmp_path / "restarted"
    command = ("upgrade", "--rollback", "--restart-command", f"touch {shlex.quote(str(marker))}; false", *arguments)

    assert "the target of filter-1 is commit 1fad856" in cluster.run(*command, expected_exit_code=1).stderr
    cluster.stop()
    assert "the target of filter-1 is commit 1fad856" in cluster.run(*command, expected_exit_code=1).stderr
    assert json.loads(plan_path.read_text()) == plan
    assert not marker.exists()


def test_the_program_of_commit_1fad856_is_refused_as_a_target(cluster: LocalCluster, tmp_path: Path) -> None:
    program = tmp_path / "seawall"
    program.write_text('#!/bin/sh\n[ "$1" = --version ] && echo seawall 0.1.0 || echo "  top    Watch the site"\n')
    program.chmod(0o755)
    old_pids = get_field(cluster, "pid")
    assert "is commit 1fad856" in cluster.run("upgrade", "--binary", program, expected_exit_code=1).stderr
    assert get_field(cluster, "pid") == old_pids
    assert "drained" not in cluster.read_logs()["filter-1"]


def test_a_rollback_does_not_restart_the_last_voter(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    nodes = cluster.get_nodes()
    for name in ("tracker-1", "tracker-2"):
        pause_process(nodes[name]["pid"])
    wait_until(
        lambda: not any(node["state"] == "ready" or node.get("has_quorum") for node in cluster.get_nodes().values())
    )
    arguments = ("--skip", "tracker-1", "--skip", "tracker-2", "--timeout", 3)
    cluster.run("upgrade", "--rollback", *arguments, expected_exit_code=1)
    assert wait_until(lambda: get_field(cluster, "pid")["tracker-3"]) == nodes["tracker-3"]["pid"]


def test_the_successor_of_a_skipped_node_gets_the_new_build(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster("--filters", 3).start()
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), "--skip", "filter-3", *NO_SETTLING)
    cluster.run("cluster", "add", "filter-4", "--role", "filter")
    cluster.wait_until_ready()
    builds = get_field(cluster, "build")
    assert builds["filter-4"] == builds["filter-1"] != builds["filter-3"]


def test_a_rollback_ends_a_hung_node_without_the_supervisor(cluster: LocalCluster, tmp_path: Path) -> None:
    """An earlier `up` only restarts nodes that have exited."""
    old_builds = get_field(cluster, "build")
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    pid = cluster.get_nodes()["filter-1"]["pid"]
    assert cluster.supervisor is not None
    pause_process(pid)
    pause_process(cluster.supervisor.pid)
    with subprocess.Popen([SEAWALL, "upgrade", "--rollback", "--settle=0", "--cluster", cluster.directory]) as process:
        try:
            wait_until(lambda: "(zombie)" in Path(f"/proc/{pid}/status").read_text())
        finally:
            cluster.supervisor.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    assert get_field(cluster, "build") == old_builds

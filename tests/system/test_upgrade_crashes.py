"""Nodes crash, or keep their build, during `seawall upgrade`."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import SEAWALL, LocalCluster, wait_until
from probe_network import ACK, Network, build_tcp_packet
from test_drain_faults import get_filter_status
from test_upgrade import NO_SETTLING, copy_as_another_build, count_builds, get_field

PRINT_PID = 'import json, sys; print(*(n["pid"] for n in json.load(sys.stdin)["nodes"] if n["name"] == sys.argv[1]))'


def test_upgrade_stops_if_an_upgraded_node_crashes_and_restarts(cluster: LocalCluster) -> None:
    old_pids = get_field(cluster, "pid")
    # The restart of filter-2 also kills the new process of filter-1, which `up` restarts at once.
    command = f"""cd '{cluster.directory}'
        get_pid() {{ '{SEAWALL}' status --json | /usr/bin/python3 -c '{PRINT_PID}' "$1"; }}
        if [ "$SEAWALL_NODE" = filter-2 ]; then kill -KILL "$(get_pid filter-1)"; fi
        kill "$(get_pid "$SEAWALL_NODE")"
    """
    error = cluster.run("upgrade", "--restart-command", command, *NO_SETTLING, expected_exit_code=1).stderr
    assert "filter-1 has crashed since it was upgraded" in error
    assert all(pid == old_pids[name] for name, pid in get_field(cluster, "pid").items() if name.startswith("tracker"))
    cluster.run("upgrade", "--resume", *NO_SETTLING)


def test_rollback_continues_if_a_node_crashes_during_its_drain(cluster: LocalCluster, tmp_path: Path) -> None:
    old_builds = get_field(cluster, "build")
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    network = Network(cluster)
    network.establish_session(40000)
    node = cluster.get_nodes()["filter-1"]
    with ThreadPoolExecutor() as executor:
        # The packets prolong the drain to 5 s.
        with network.repeat_packet(node, build_tcp_packet(40000, ACK, 1001, 5001, is_inbound=True)):
            rollback = executor.submit(cluster.run, "upgrade", "--rollback", *NO_SETTLING)
            wait_until(lambda: get_filter_status(cluster)["is_draining"])
            os.kill(node["pid"], signal.SIGKILL)
        rollback.result()
    assert get_field(cluster, "build") == old_builds


def test_rollback_starts_over_if_a_node_that_it_has_yet_to_restore_fails(cluster: LocalCluster, tmp_path: Path) -> None:
    old_builds = get_field(cluster, "build")
    binary = copy_as_another_build(tmp_path / "new")
    cluster.run("upgrade", "--binary", binary, *NO_SETTLING)
    pids = get_field(cluster, "pid")
    tracker_pids = " ".join(str(pid) for name, pid in pids.items() if name.startswith("tracker"))
    binary.unlink()
    binary.write_text("#!/bin/sh\nexit 1\n")
    binary.chmod(0o755)
    os.kill(pids["filter-1"], signal.SIGKILL)
    # The trackers fail as filter-1 is restored, so it cannot become ready before them.
    command = f"""cd '{cluster.directory}'
        if mkdir trackers-killed; then kill -KILL {tracker_pids}; fi
        ln -sf '{SEAWALL}' "run/$SEAWALL_NODE.binary"
        pid=$('{SEAWALL}' status --json | /usr/bin/python3 -c '{PRINT_PID}' "$SEAWALL_NODE")
        if [ "$pid" = None ]; then touch "run/$SEAWALL_NODE.restart"; else kill "$pid"; fi
    """
    cluster.run("upgrade", "--rollback", "--restart-command", command, "--timeout", 10, *NO_SETTLING)
    assert get_field(cluster, "build") == old_builds


def test_upgrade_fails_if_the_restart_command_leaves_one_node_on_its_build(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    for name, pid in get_field(cluster, "pid").items():
        (tmp_path / name).write_text(str(pid))
    binary = copy_as_another_build(tmp_path / "new")
    command = f"""cd '{tmp_path}'
        if [ ! -e "$SEAWALL_NODE.broken" ]; then ln -sf '{binary}' '{cluster.directory}'/run/"$SEAWALL_NODE".binary; fi
        kill "$(cat "$SEAWALL_NODE")"
    """
    (tmp_path / "filter-2.broken").touch()
    error = cluster.run("upgrade", "--restart-command", command, *NO_SETTLING, expected_exit_code=1).stderr
    assert "filter-2 still runs build" in error

    (tmp_path / "filter-2.broken").unlink()
    (tmp_path / "filter-2").write_text(str(cluster.get_nodes()["filter-2"]["pid"]))
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    assert count_builds(cluster) == 1


def make_restart_command(cluster: LocalCluster, install_command: str = "") -> str:
    return f"""cd '{cluster.directory}'
        {install_command}
        kill "$('{SEAWALL}' status --json | /usr/bin/python3 -c '{PRINT_PID}' "$SEAWALL_NODE")"
    """


def run_incomplete_upgrade(cluster: LocalCluster, tmp_path: Path) -> str:
    """Returns the restart command, which installs a new build only on filter-1 until `tmp_path`/repaired exists."""
    binary = copy_as_another_build(tmp_path / "new")
    condition = f"""[ "$SEAWALL_NODE" = filter-1 ] || [ -e '{tmp_path}/repaired' ]"""
    command = make_restart_command(
        cluster, f"""if {condition}; then ln -sf '{binary}' run/"$SEAWALL_NODE".binary; fi"""
    )
    error = cluster.run("upgrade", "--restart-command", command, *NO_SETTLING, expected_exit_code=1).stderr
    assert "filter-2 still runs build" in error
    return command


def test_restart_after_an_unfinished_upgrade_succeeds_only_once_the_builds_are_equal(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    command = run_incomplete_upgrade(cluster, tmp_path)
    error = cluster.run("upgrade", "--restart-command", command, *NO_SETTLING, expected_exit_code=1).stderr
    assert "filter-2 still runs build" in error
    builds, pids = get_field(cluster, "build"), get_field(cluster, "pid")
    arguments = ("upgrade", "--restart-command", make_restart_command(cluster), *NO_SETTLING)
    error = cluster.run(*arguments, expected_exit_code=1).stderr
    assert "unfinished upgrade" in error
    assert "check the restart command" not in error
    assert get_field(cluster, "build") == builds
    assert all(pid != pids[name] for name, pid in get_field(cluster, "pid").items())

    (cluster.directory / "run/filter-1.binary").unlink()
    os.kill(get_field(cluster, "pid")["filter-1"], signal.SIGTERM)
    wait_until(lambda: cluster.get_nodes()["filter-1"].get("build") == builds["filter-2"])
    cluster.wait_until_ready()
    cluster.run(*arguments)
    assert count_builds(cluster) == 1


def test_retry_with_an_edited_restart_command_fails_if_a_node_keeps_its_build(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    command = run_incomplete_upgrade(cluster, tmp_path)
    cluster.run("upgrade", "--restart-command", f"true; {command}", *NO_SETTLING, expected_exit_code=1)
    (tmp_path / "repaired").touch()
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    assert count_builds(cluster) == 1


def test_one_resume_repeats_every_node_that_kept_its_build(cluster: LocalCluster, tmp_path: Path) -> None:
    run_incomplete_upgrade(cluster, tmp_path)
    (tmp_path / "repaired").touch()
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    assert count_builds(cluster) == 1

"""An existing session follows a push or an import that gives it another timeout class."""

import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import LocalCluster, pause_process, wait_until

HEADER = "protocol,client,client_port,server,server_port,proof,timeout_class\n"


def write_rules(cluster: LocalCluster, version: int, services: list[str]) -> Path:
    path = cluster.directory / "rules.toml"
    path.write_text(
        f'version = {version}\nprotected = [{{ prefix = "198.51.100.0/24" }}]\n'
        f'server = [{{ address = "198.51.100.7", services = {services} }}]\n'
    )
    return path


def import_sessions(cluster: LocalCluster, classes_by_port: dict[int, str], proof: str = "strong") -> None:
    path = cluster.directory / "sessions.csv"
    rows = (f"tcp,192.0.2.1,50000,198.51.100.7,{port},{proof},{name}\n" for port, name in classes_by_port.items())
    path.write_text(HEADER + "".join(rows))
    cluster.run("sessions", "import", path)


def get_classes_by_port(cluster: LocalCluster) -> dict[int, str]:
    sessions = cluster.run_json("sessions", "list")["sessions"]
    return {int(session["server"].rpartition(":")[2]): session["timeout_class"] for session in sessions}


def test_sessions_follow_their_service_and_a_longer_import(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21", "tcp/22", "tcp/23", "tcp/24"])
    cluster.start()
    import_sessions(cluster, {21: "tcp", 22: "tcp", 23: "tcp", 24: "udp"})

    import_sessions(cluster, {21: "long", 23: "short"})
    wait_until(lambda: get_classes_by_port(cluster)[21] == "long")
    assert get_classes_by_port(cluster)[23] == "tcp"

    cluster.run("rules", "push", write_rules(cluster, 2, ["tcp/21", "tcp/22@long", "tcp/23@short", "tcp/24"]))
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "long", 23: "short", 24: "udp"})
    cluster.run("rules", "push", write_rules(cluster, 3, ["tcp/21@short", "tcp/22@long", "tcp/23", "tcp/24"]))
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "long", 23: "tcp", 24: "udp"})


def test_import_with_a_higher_proof_keeps_the_longer_class(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21", "tcp/22"])
    cluster.start()
    import_sessions(cluster, {21: "tcp", 22: "tcp"}, "weak")
    import_sessions(cluster, {21: "short", 22: "long"})
    wait_until(lambda: {session["proof"] for session in cluster.run_json("sessions", "list")["sessions"]} == {"strong"})
    assert get_classes_by_port(cluster) == {21: "tcp", 22: "long"}


def list_marker_paths(cluster: LocalCluster) -> list[Path]:
    return [directory / "timeout-classes" for directory in cluster.directory.glob("data/tracker-*")]


def wait_for_completed_moves(cluster: LocalCluster, version: int) -> None:
    expected = f"seawall-timeout-classes-v1 {version}\n"
    wait_until(lambda: {path.exists() and path.read_text() for path in list_marker_paths(cluster)} == {expected})


def test_restart_keeps_the_class_of_an_import_after_a_move(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21"])
    cluster.start()
    cluster.run("rules", "push", write_rules(cluster, 2, ["tcp/21@long"]))
    wait_for_completed_moves(cluster, 2)
    import_sessions(cluster, {21: "short"})
    cluster.stop()
    cluster.start()
    # The marker of this version follows any scan that the restart has caused.
    cluster.run("rules", "push", write_rules(cluster, 3, ["tcp/21@long", "tcp/22"]))
    wait_for_completed_moves(cluster, 3)
    assert get_classes_by_port(cluster) == {21: "short"}


def restart_during_a_move(cluster: LocalCluster, old_class: str, new_class: str) -> None:
    write_rules(cluster, 1, [f"tcp/21@{old_class}"])
    cluster.start()
    cluster.run("rules", "push", write_rules(cluster, 2, [f"tcp/21@{new_class}"]))
    # No process that has run version 1 may see the import below.
    cluster.stop()
    cluster.start()
    import_sessions(cluster, {21: old_class})  # The state that an interrupted scan leaves.
    cluster.stop()
    for path in list_marker_paths(cluster):
        path.write_text("seawall-timeout-classes-v1 1\n")
    cluster.start()


def test_restart_completes_a_move_to_a_longer_class(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    restart_during_a_move(cluster, "tcp", "long")
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long"})


@pytest.mark.xfail(reason="the rule history does not say whether a scan had ended", strict=True)
def test_restart_completes_a_move_to_a_shorter_class(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    restart_during_a_move(cluster, "long", "tcp")
    wait_until(lambda: get_classes_by_port(cluster) == {21: "tcp"}, timeout_seconds=6)


def test_closing_a_port_shortens_no_timeout(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21@long", "tcp/22@short", "tcp/23"])
    cluster.start()
    import_sessions(cluster, {21: "long", 22: "short", 23: "tcp"})
    cluster.run("rules", "push", write_rules(cluster, 2, ["tcp/23@long"]))
    wait_for_completed_moves(cluster, 2)
    assert get_classes_by_port(cluster) == {21: "long", 22: "tcp", 23: "long"}
    cluster.run("rules", "push", write_rules(cluster, 3, ["tcp/22@long", "tcp/23@long"]))
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "long", 23: "long"})


def test_restart_completes_a_move_that_many_edits_followed(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21"])
    cluster.start()
    for version in range(2, 9):
        cluster.run("rules", "push", write_rules(cluster, version, ["tcp/21@long", f"tcp/{100 + version}"]))
    wait_for_completed_moves(cluster, 8)
    import_sessions(cluster, {21: "tcp"})  # The state that an interrupted scan leaves.
    cluster.stop()
    for path in list_marker_paths(cluster):
        path.write_text("seawall-timeout-classes-v1 1\n")
    cluster.start()
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long"})


def test_returning_voter_keeps_the_class_of_an_import(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21@long"])
    cluster.start()
    wait_for_completed_moves(cluster, 1)
    pid = cluster.get_nodes()["tracker-3"]["pid"]
    pause_process(pid)
    try:
        cluster.run("rules", "push", write_rules(cluster, 2, ["tcp/21@short"]))
        wait_until(lambda: sum(path.read_text().endswith(" 2\n") for path in list_marker_paths(cluster)) == 2)
        import_sessions(cluster, {21: "long"})
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_for_completed_moves(cluster, 2)
    assert get_classes_by_port(cluster) == {21: "long"}

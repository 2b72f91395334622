"""A session has at least the timeout of its service, and no push or import moves it to a shorter class."""

import os
import signal
from collections.abc import Callable
from pathlib import Path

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
    wait_until(lambda: get_classes_by_port(cluster) == {21: "tcp", 22: "tcp", 23: "tcp", 24: "tcp"})

    import_sessions(cluster, {21: "long", 23: "short"})
    wait_until(lambda: get_classes_by_port(cluster)[21] == "long")
    assert get_classes_by_port(cluster)[23] == "tcp"

    cluster.run("rules", "push", write_rules(cluster, 2, ["tcp/21", "tcp/22@long", "tcp/23@short", "tcp/24"]))
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "long", 23: "tcp", 24: "tcp"})
    cluster.run("rules", "push", write_rules(cluster, 3, ["tcp/21@short", "tcp/22", "tcp/23", "tcp/24@long"]))
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "long", 23: "tcp", 24: "long"})


def test_import_with_a_higher_proof_keeps_the_longer_class(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21@short", "tcp/22"])
    cluster.start()
    import_sessions(cluster, {21: "tcp", 22: "tcp"}, "weak")
    import_sessions(cluster, {21: "short", 22: "long"})
    wait_until(lambda: {session["proof"] for session in cluster.run_json("sessions", "list")["sessions"]} == {"strong"})
    assert get_classes_by_port(cluster) == {21: "tcp", 22: "long"}


def test_restart_completes_a_move_that_no_voter_saw(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21", "tcp/22@long"])
    cluster.start()
    import_sessions(cluster, {21: "tcp", 22: "long"})
    cluster.stop()
    saved_images = {path: path.read_bytes() for path in cluster.directory.glob("data/tracker-*/image*")}
    assert len(saved_images) >= 3

    cluster.start()
    for version in range(2, 9):
        cluster.run("rules", "push", write_rules(cluster, version, ["tcp/21@long", "tcp/22", f"tcp/{100 + version}"]))
    cluster.stop()
    for path in list(cluster.directory.glob("data/tracker-*/image*")):
        path.unlink()
    for path, content in saved_images.items():
        path.write_bytes(content)  # The table that an interrupted scan leaves.
    cluster.start()
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "long"})


def test_closing_a_port_shortens_no_timeout(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21@long", "tcp/22@short", "tcp/23"])
    cluster.start()
    import_sessions(cluster, {21: "long", 22: "short", 23: "tcp"})
    cluster.run("rules", "push", write_rules(cluster, 2, ["tcp/23@long"]))
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "tcp", 23: "long"})
    cluster.run("rules", "push", write_rules(cluster, 3, ["tcp/22@long", "tcp/23@long"]))
    wait_until(lambda: get_classes_by_port(cluster) == {21: "long", 22: "long", 23: "long"})


def test_returning_voter_keeps_the_class_of_an_import(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    write_rules(cluster, 1, ["tcp/21@long", "tcp/22"])
    cluster.start()
    pid = cluster.get_nodes()["tracker-3"]["pid"]
    pause_process(pid)
    try:
        cluster.run("rules", "push", write_rules(cluster, 2, ["tcp/21@short", "tcp/22"]))
        import_sessions(cluster, {21: "long", 22: "tcp"})
    finally:
        os.kill(pid, signal.SIGCONT)
    cluster.wait_until_ready()
    cluster.run("rules", "push", write_rules(cluster, 3, ["tcp/21@short", "tcp/22@long"]))
    wait_until(lambda: get_classes_by_port(cluster)[22] == "long")
    assert get_classes_by_port(cluster) == {21: "long", 22: "long"}

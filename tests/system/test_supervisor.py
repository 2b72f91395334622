"""`seawall up` runs only this machine's nodes, and keeps them running when its terminal goes away."""

import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import SEAWALL, LocalCluster, run_seawall, wait_until


def require_restart(cluster: LocalCluster) -> None:
    """Kills a node, so that the supervisor must print and act."""
    pid = cluster.get_nodes()["filter-1"]["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.get_nodes()["filter-1"]["pid"] not in (None, pid))
    assert cluster.supervisor is not None and cluster.supervisor.poll() is None


def test_up_under_nohup_survives_a_hangup(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--trackers", 2, "--filters", 1)
    command = ["nohup", str(SEAWALL), "up", "--cluster", str(cluster.directory)]
    cluster.supervisor = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    cluster.wait_until_ready()
    cluster.supervisor.send_signal(signal.SIGHUP)
    require_restart(cluster)


def test_up_survives_the_reader_of_its_output(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--trackers", 2, "--filters", 1)
    reader, writer = os.pipe()
    cluster.supervisor = subprocess.Popen([SEAWALL, "up", "--cluster", cluster.directory], stdout=writer)
    os.close(writer)
    cluster.wait_until_ready()
    os.close(reader)
    require_restart(cluster)


def test_up_starts_no_node_of_another_machine_under_nonlocal_bind(tmp_path: Path) -> None:
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("creating network namespaces needs root")
    hosts = tmp_path / "hosts.txt"
    hosts.write_text("tracker-1 tracker 192.0.2.11\ntracker-2 tracker 192.0.2.12\nfilter-1 filter 192.0.2.21\n")
    directory = tmp_path / "site"
    run_seawall(
        *("init", directory, "--hosts", hosts, "--protect", "198.51.100.0/24"),
        *("--router", "192.0.2.1", "--next-hop", "192.0.2.1:4789"),
    )
    script = """
        ip link set lo up; ip address add 192.0.2.12/32 dev lo; sysctl -q net.ipv4.ip_nonlocal_bind=1
        exec "$0" up --cluster "$1" """
    command = ["unshare", "--net", "sh", "-ec", script, str(SEAWALL), str(directory)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as supervisor:
        try:
            wait_until((directory / "run/tracker-2.log").exists)
        finally:
            supervisor.terminate()
    assert [path.stem for path in directory.glob("run/*.log")] == ["tracker-2"]


def test_up_stops_a_starting_node_although_it_inherited_an_ignored_sigint(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster("--filters", 2)
    program, marker = tmp_path / "slow-start", tmp_path / "started"
    program.write_text(f"#!/bin/sh\n: > '{marker}'\nexec sleep 300\n")
    program.chmod(0o755)
    (cluster.directory / "run").mkdir(exist_ok=True)
    (cluster.directory / "run/binary").symlink_to(program)
    previous_handler = signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        cluster.start_supervisor()
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    wait_until(marker.exists)
    cluster.stop()  # Requires exit code 0, so no node was killed.

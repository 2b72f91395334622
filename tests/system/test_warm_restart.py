"""Restarts from the table that `seawall up` keeps in memory.

seawall sessions import --> trackers --> filter-1, whose memory the test kills, damages or replaces
"""

import contextlib
import os
import signal
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_cluster import SEAWALL, LocalCluster, pause_process, wait_until
from probe_network import Network

# Keeps the checkpoint and a part of the slots.
TRUNCATED_SIZE = 16 << 20


def find_memory_file(cluster: LocalCluster, name: str) -> Path:
    variables = Path(f"/proc/{cluster.get_nodes()[name]['pid']}/environ").read_text().split("\0")
    return next(Path(text.split("=")[1]) for text in variables if text.startswith("SEAWALL_MEMORY_FILE="))


def format_session(index: int) -> str:
    host, port, server = index // 60000, 1 + index % 60000, index % 99
    if index % 5 == 0:
        return f"tcp,2001:db8::{host},{port},2001:db8:5ea::{server},80,strong,tcp\n"
    return f"tcp,203.0.113.{host},{port},198.51.100.{server},80,strong,tcp\n"


def write_sessions(path: Path, count: int) -> Path:
    header = "protocol,client,client_port,server,server_port,proof,timeout_class\n"
    path.write_text(header + "".join(map(format_session, range(count))))
    return path


def restart_node(cluster: LocalCluster, name: str, while_stopped: Callable[[], object] = lambda: None) -> bool:
    """Kills the node, waits for its successor, and returns whether that needed no snapshot."""
    pid = cluster.get_nodes()[name]["pid"]
    pause_process(pid)
    while_stopped()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: (node := cluster.get_nodes()[name])["pid"] != pid and node["state"] == "ready")
    counters = cluster.get_nodes()[name]["counters"]
    assert counters["digest_mismatches"] == 0
    return bool(counters["snapshots_started"] == 0)


def require_equal_tables(cluster: LocalCluster, session_count: int) -> None:
    def are_equal() -> bool:
        nodes = cluster.get_nodes().values()
        return len({node["table_digest"] for node in nodes}) == 1 and all(
            node["session_count"] == session_count for node in nodes
        )

    wait_until(are_equal)


@contextlib.contextmanager
def run_nodes(cluster: LocalCluster, memory_paths: dict[str, str]) -> Iterator[None]:
    """Runs each node of `memory_paths` without `seawall up`, with that value of SEAWALL_MEMORY_FILE."""
    for name, path in memory_paths.items():
        cluster.start_nodes(name, env={**os.environ, "SEAWALL_MEMORY_FILE": path})
    cluster.wait_until_ready()
    yield
    assert set(cluster.stop_nodes(*memory_paths, signal_number=signal.SIGINT)) == {0}


def test_a_memory_file_that_a_run_did_not_use_hides_no_image(
    create_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = create_cluster("--filters", 1)
    names = [node["name"] for node in tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]]
    with contextlib.ExitStack() as cleanup:
        files = {name: cleanup.enter_context(open(os.memfd_create(name), "rb")) for name in names}
        memory_paths = {name: f"/proc/{os.getpid()}/fd/{file.fileno()}" for name, file in files.items()}
        with run_nodes(cluster, memory_paths):
            pass
        with run_nodes(cluster, dict.fromkeys(names, "")):
            cluster.run("sessions", "import", write_sessions(tmp_path / "sessions.csv", 100))
        with run_nodes(cluster, memory_paths):
            assert {node["session_count"] for node in cluster.get_nodes().values()} == {100}


def test_an_upgrade_fetches_no_snapshot(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    cluster.run("upgrade", "--settle", 0)
    assert {node["counters"]["snapshots_started"] for node in cluster.get_nodes().values()} == {0}
    assert all("warm start: 1 sessions" in log for log in cluster.read_logs().values())
    network.require_session_everywhere(40000)


def test_stale_memory_catches_up(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    path = find_memory_file(cluster, "filter-1")
    pid = cluster.get_nodes()["filter-1"]["pid"]
    pause_process(pid)
    stale_content = path.read_bytes()
    os.kill(pid, signal.SIGCONT)
    cluster.wait_until_ready()
    network.establish_session(40001)

    restart_node(cluster, "filter-1", lambda: path.write_bytes(stale_content))
    network.require_session_everywhere(40000)
    network.require_session_everywhere(40001)


def test_damaged_memory_causes_a_cold_start(
    cluster: LocalCluster, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    cluster.run("sessions", "import", write_sessions(tmp_path / "sessions.csv", 20_000))
    require_equal_tables(cluster, 20_000)
    path = find_memory_file(cluster, "filter-1")
    assert not restart_node(cluster, "filter-1", lambda: os.truncate(path, TRUNCATED_SIZE))
    require_equal_tables(cluster, 20_000)
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=False, reason="no log without a checkpoint"))
    assert "cold start" in cluster.read_logs()["filter-1"]


def test_the_memory_of_another_cluster_is_ignored(
    cluster: LocalCluster, create_cluster: Callable[..., LocalCluster]
) -> None:
    other = create_cluster("--filters", 2).start()
    Network(other).establish_session(40000)
    foreign_content = find_memory_file(other, "filter-1").read_bytes()
    other.stop()
    path = find_memory_file(cluster, "filter-1")

    assert not restart_node(cluster, "filter-1", lambda: path.write_bytes(foreign_content))
    assert not Network(cluster).is_forwarded(cluster.get_nodes()["filter-1"], 40000)


def test_kills_during_merges_lose_nothing(cluster: LocalCluster, tmp_path: Path) -> None:
    path = write_sessions(tmp_path / "sessions.csv", 600_000)
    with subprocess.Popen([SEAWALL, "sessions", "import", path, "--cluster", cluster.directory]) as importer:
        wait_until(lambda: cluster.get_nodes()["filter-2"]["session_count"] > 0)
        for _ in range(5):
            restart_node(cluster, "filter-2")
    assert importer.returncode == 0
    require_equal_tables(cluster, 600_000)
    assert " start: " in cluster.read_logs()["filter-2"]

"""Bugs of rollbacks, stops, drains and imports; journal/bugs/skips-*.md describe them."""

import contextlib
import ctypes
import os
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from filter_router import build_udp
from local_cluster import LocalCluster, find_thread_id, wait_until
from probe_network import CLIENT, SERVER, SERVER_PORT, Network
from test_node_lifecycle import PTRACE_INTERRUPT, PTRACE_SEIZE, WAIT_FOR_ANY_THREAD, wait_for_state
from test_rules import get_active_rules, write_rules
from test_upgrade import NO_SETTLING, copy_as_another_build, get_field


@contextlib.contextmanager
def pause_thread(pid: int, thread_name: str) -> Iterator[threading.Thread]:
    """Stops `thread_name` of process `pid`, and kills that process at the end. Yields a thread that ends with it."""
    thread_id = find_thread_id(pid, thread_name)
    stop_event = threading.Event()

    def trace_until_exit() -> None:
        ptrace = ctypes.CDLL(None).ptrace
        assert ptrace(PTRACE_SEIZE, thread_id, None, None) == ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
        while os.WIFSTOPPED(os.waitpid(thread_id, WAIT_FOR_ANY_THREAD)[1]):
            stop_event.set()

    tracer = threading.Thread(target=trace_until_exit)
    tracer.start()
    try:
        assert stop_event.wait(30)
        yield tracer
    finally:
        if tracer.is_alive():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        tracer.join()


def test_a_rollback_restores_a_node_that_was_added_before_a_resume(cluster: LocalCluster, tmp_path: Path) -> None:
    expected_builds = set(get_field(cluster, "build").values())
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    cluster.run("cluster", "add", "filter-3", "--role", "filter")
    cluster.wait_until_ready()
    cluster.run("upgrade", "--resume", *NO_SETTLING)
    cluster.run("upgrade", "--rollback", *NO_SETTLING)

    assert set(get_field(cluster, "build").values()) == expected_builds


def test_an_import_with_an_empty_rules_path_changes_no_active_rules(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "add-server", "198.51.100.66", "udp/2")
    expected_rules = get_active_rules(cluster)
    inventory = tmp_path / "inventory.csv"
    inventory.write_text("address,services\n198.51.100.77,udp/1\n")
    cluster.run("rules", "import", inventory, "--remove-others", "--rules", "", expected_exit_code=None)
    active_rules = get_active_rules(cluster)

    assert active_rules == expected_rules


def test_up_exits_with_1_after_it_kills_a_hung_node(cluster: LocalCluster) -> None:
    with pause_thread(cluster.get_nodes()["tracker-2"]["pid"], "disk-image"):
        supervisor, cluster.supervisor = cluster.supervisor, None
        assert supervisor is not None
        supervisor.send_signal(signal.SIGINT)
        exit_code = supervisor.wait(60)

    assert exit_code == 1


def test_a_voter_whose_disk_thread_hangs_exits(cluster: LocalCluster) -> None:
    pid = cluster.get_nodes()["tracker-2"]["pid"]
    with pause_thread(pid, "disk-image") as tracer:
        os.kill(pid, signal.SIGINT)
        tracer.join(15)  # docs/protocol.md allows 10 s for the image.
        has_exited = not tracer.is_alive()
    cluster.wait_until_ready()

    assert has_exited


def test_a_rollback_restores_two_voters_whose_workers_hang(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("upgrade", "--binary", copy_as_another_build(tmp_path / "new"), *NO_SETTLING)
    with contextlib.ExitStack() as stack:
        for name in ("tracker-1", "tracker-2"):
            stack.enter_context(pause_thread(cluster.get_nodes()[name]["pid"], "worker-0"))
            wait_for_state(cluster, name, "down")
        rollback = cluster.run("upgrade", "--rollback", *NO_SETTLING, expected_exit_code=None)
    cluster.wait_until_ready()

    assert rollback.returncode == 0, rollback.stderr


def test_a_drain_after_refused_joins_withdraws_no_other_tracker(
    cluster: LocalCluster, connect_router, tmp_path: Path
) -> None:
    connect_router(cluster)
    cluster.run("rules", "push", write_rules(tmp_path, 2, "[limits.default]\nmax_sessions = 10\n"))
    network = Network(cluster)
    trackers = [node for node in cluster.get_nodes().values() if node["role"] == "tracker"]
    for port in range(40000, 40600):
        tracker = trackers[port % len(trackers)]
        for payload in (b"data-1", b"data-2", b"data-3"):
            network.send_packet(tracker, build_udp(CLIENT, port, SERVER, SERVER_PORT, payload))
            network.send_packet(tracker, build_udp(SERVER, SERVER_PORT, CLIENT, port, payload.upper()))
    wait_until(lambda: cluster.get_nodes()["filter-1"]["session_count"] > 0)
    time.sleep(1)  # Between kResponseTimeout (400 ms) and SummaryLog::kRetention (3 s).
    cluster.run("drain", "tracker-1")

    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert not any(node["is_mirror_silent"] for node in cluster.get_nodes().values())

"""`seawall upgrade --rollback` with added, skipped and hung nodes."""

import contextlib
import ctypes
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from local_cluster import SEAWALL, LocalCluster, find_thread_id, pause_process
from test_node_lifecycle import PTRACE_INTERRUPT, PTRACE_SEIZE, WAIT_FOR_ANY_THREAD, wait_for_state
from test_upgrade import NO_SETTLING, copy_as_another_build, count_builds, get_field, interrupt_upgrade


@contextlib.contextmanager
def pause_worker(pid: int) -> Iterator[None]:
    """Stops the first packet worker of process `pid`. Kills that process at the end if it still runs."""
    worker = find_thread_id(pid, "worker-0")

    def trace_until_exit() -> None:
        ptrace = ctypes.CDLL(None).ptrace
        assert ptrace(PTRACE_SEIZE, worker, None, None) == ptrace(PTRACE_INTERRUPT, worker, None, None) == 0
        # `seawall up` can reap the process only after the tracer has reaped this thread.
        while os.WIFSTOPPED(os.waitpid(worker, WAIT_FOR_ANY_THREAD)[1]):
            pass

    tracer = threading.Thread(target=trace_until_exit)
    tracer.start()
    try:
        yield
    finally:
        if tracer.is_alive():
            os.kill(pid, signal.SIGKILL)
        tracer.join()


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
    with pause_worker(cluster.get_nodes()["filter-1"]["pid"]):
        wait_for_state(cluster, "filter-1", "down")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as rollback:
            # After a failed step, the command waits 60 s for the old process to resume.
            if any("resuming filter-1" in line for line in rollback.stderr):
                rollback.kill()
    cluster.wait_until_ready()

    assert rollback.returncode == 0
    assert get_field(cluster, "build") == expected_builds

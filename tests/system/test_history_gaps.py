"""The session history when every tracker crashes."""

import functools
import json
import os
import signal
import socket
import time
from datetime import datetime

import pytest
from local_cluster import LocalCluster, wait_until
from test_sessions import mirror_flows


def kill_trackers(cluster: LocalCluster, nodes: dict[str, dict]) -> None:
    """Kills every tracker, and waits until `up` has restarted them."""
    pids = {name: node["pid"] for name, node in nodes.items() if node["role"] == "tracker"}
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not {None, *pids.values()} & {node["pid"] for node in cluster.get_nodes().values()})
    cluster.wait_until_ready()


def test_history_names_the_period_in_which_every_tracker_was_down(cluster: LocalCluster) -> None:
    os.kill(cluster.get_nodes()["tracker-1"]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.read_logs()["tracker-1"].count("started as a tracker") == 2)
    cluster.wait_until_ready()
    assert cluster.run_json("sessions", "history")["warnings"] == []
    kill_time = time.time()
    kill_trackers(cluster, cluster.get_nodes())
    history = cluster.run_json("sessions", "history")
    assert ["no tracker that answered was recording" in warning for warning in history["warnings"]] == [True]
    (gap,) = history["gaps"]
    assert kill_time < datetime.fromisoformat(gap["end"]).timestamp()
    assert cluster.run_json("sessions", "history", "--since", "0s")["warnings"] == []


def test_tracker_writes_a_start_without_waiting_for_the_next_sync(cluster: LocalCluster) -> None:
    """What a tracker has written survives its crash. One write per second would need 9 s for these sessions."""

    def is_written(client: str) -> bool:
        segments = (cluster.directory / "data/tracker-1/history").iterdir()
        return any(socket.inet_aton(client)[::-1] in path.read_bytes() for path in segments)  # Little-endian.

    start_time = time.monotonic()
    for client in (f"192.0.2.{index}" for index in range(1, 11)):
        mirror_flows(cluster, [(client, 1000)], [b"first", b"second"])
        wait_until(functools.partial(is_written, client))
    assert time.monotonic() - start_time < 8


def test_history_keeps_a_start_just_before_every_tracker_is_killed(
    cluster: LocalCluster, request: pytest.FixtureRequest
) -> None:
    cluster.run("sessions", "history")  # The trackers write their first records, without which no gap can begin.
    nodes = cluster.get_nodes()
    mirror_flows(cluster, [("192.0.2.1", 1000)], [b"first", b"second"])
    deadline = time.monotonic() + 30
    while not json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])["session_count"]:
        assert time.monotonic() < deadline  # The interval of wait_until would give the trackers time to write.
    kill_trackers(cluster, nodes)
    history = cluster.run_json("sessions", "history")
    (session,) = history["sessions"]
    assert session["state"] == "live"
    assert session["start"] is not None or history["gaps"]
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=False, reason="trackers write every 0.1 s"))
    assert session["start"] is not None

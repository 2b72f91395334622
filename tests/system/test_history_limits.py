"""A query for a period, if a tracker has missed an end and later sessions exceed a limit of the second query."""

import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from test_history_causes import CLIENT, get_causes, stop_tracker
from test_sessions import HEADER, mirror_flows


def wait_until_recorded(cluster: LocalCluster, text: str) -> None:
    """Waits for `text` in the history of tracker-3, which stop_tracker stops."""
    path = f"/v1/sessions/history?client={CLIENT}"
    wait_until(lambda: text in cluster.send_admin_request("tracker-3", "GET", path)[1])


def make_period_options() -> list[str]:
    """Returns --since and --until for one instant that is over 0.1 s, the history's resolution, from other steps."""
    time.sleep(0.2)
    now = datetime.now().astimezone().isoformat()
    time.sleep(0.2)
    return ["--since", now, "--until", now]


def import_sessions(cluster: LocalCluster, directory: Path, session_count: int) -> None:
    """Imports sessions of CLIENT with a server that mirror_flows does not use, and waits until every node has them."""
    rows = (f"tcp,{CLIENT},{2000 + index},198.51.100.8,22,strong,long\n" for index in range(session_count))
    (directory / "sessions.csv").write_text(HEADER + "".join(rows))
    cluster.run("sessions", "import", directory / "sessions.csv")
    wait_until(lambda: len({node.get("session_count") for node in cluster.get_nodes().values()}) == 1)


@pytest.mark.parametrize("session_count", [100, 101])
def test_period_omits_an_ended_mode_of_the_oldest_session(
    cluster: LocalCluster, tmp_path: Path, request: pytest.FixtureRequest, session_count: int
) -> None:
    mirror_flows(cluster, [(CLIENT, 1000)], [b"first", b"second"])
    cluster.run("rules", "mode", "198.51.100.7", "observe")
    wait_until_recorded(cluster, "mode observe")
    with stop_tracker(cluster):
        cluster.run("rules", "mode", "198.51.100.7", "default")
        wait_until(lambda: all(cause["end"] for cause in get_causes(cluster, "mode")))
        time.sleep(3.1)  # Exceeds the allowed clock skew of 2 s, plus the rounding of a rule set's time to seconds.
        cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
        period = make_period_options()
    import_sessions(cluster, tmp_path, session_count - 1)
    causes = get_causes(cluster, "mode", *period)
    if session_count > 100:
        request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="causes cover 100 sessions"))
    assert causes == []


@pytest.mark.parametrize("session_count", [10_000, 10_001])
def test_period_omits_a_session_that_ended_while_a_tracker_was_down(
    create_cluster: Callable[..., LocalCluster], tmp_path: Path, request: pytest.FixtureRequest, session_count: int
) -> None:
    cluster = create_cluster("--filters", 2)
    rules = 'version = 1\ntimeouts.udp = "4s"\nprotected = [{ prefix = "198.51.100.0/24", services = "udp/*" }]\n'
    (cluster.directory / "rules.toml").write_text(rules)
    cluster.start()
    mirror_flows(cluster, [(CLIENT, 1000)], [b"first", b"second"])
    wait_until_recorded(cluster, f"{CLIENT}:1000")
    with stop_tracker(cluster):
        wait_until(lambda: cluster.run_json("sessions", "history")["sessions"][0]["end"])
        period = make_period_options()
    import_sessions(cluster, tmp_path, session_count - 1)
    history = cluster.run_json("sessions", "history", *period)
    if session_count > 10_000:
        request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="truncated second query"))
    assert history["sessions"] == [], history["warnings"]

"""A query for a period, if a tracker has missed an end and later sessions exceed a limit of the second query."""

import json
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
    cluster: LocalCluster, tmp_path: Path, session_count: int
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
    assert causes == []


@pytest.mark.parametrize("session_count", [10_000, 10_001])
def test_period_omits_a_session_that_ended_while_a_tracker_was_down(
    create_cluster: Callable[..., LocalCluster], connect_router, tmp_path: Path, session_count: int
) -> None:
    cluster = create_cluster("--filters", 2)
    rules = 'version = 1\ntimeouts.udp = "4s"\nprotected = [{ prefix = "198.51.100.0/24", services = "udp/*" }]\n'
    (cluster.directory / "rules.toml").write_text(rules)
    connect_router(cluster.start())  # Without BFD, a stopped tracker holds expiry.
    mirror_flows(cluster, [(CLIENT, 1000)], [b"first", b"second"])
    wait_until_recorded(cluster, f"{CLIENT}:1000")
    with stop_tracker(cluster):
        wait_until(lambda: cluster.run_json("sessions", "history")["sessions"][0]["end"])
        period = make_period_options()
    import_sessions(cluster, tmp_path, session_count - 1)
    history = cluster.run_json("sessions", "history", *period)
    assert history["sessions"] == [], history["warnings"]
    assert get_causes(cluster, "limit", *period) == []


def test_limit_starts_with_a_session_whose_start_a_tracker_missed(cluster: LocalCluster, tmp_path: Path) -> None:
    (tmp_path / "sessions.csv").write_text(f"{HEADER}udp,{CLIENT},1000,198.51.100.7,1000,weak,long\n")
    with stop_tracker(cluster):
        until = datetime.now().astimezone()
        time.sleep(1.2)  # A start is recorded to 0.1 s, and that of its limit is rounded down to seconds.
        cluster.run("sessions", "import", tmp_path / "sessions.csv")
    (cause,) = get_causes(cluster, "limit")
    assert datetime.fromisoformat(cause["start"]) > until
    assert get_causes(cluster, "limit", "--until", until.isoformat()) == []


def test_return_to_the_first_timeout_class_is_no_packet(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 2)

    def write_rules(version: int, class_name: str, other_class_name: str) -> Path:
        path = cluster.directory / "rules.toml"
        path.write_text(
            f'version = {version}\ntimeouts = {{ {class_name} = "60s", {other_class_name} = "59s" }}\n'
            f'protected = [{{ prefix = "198.51.100.0/24", services = "udp/*@{class_name}" }}]\n'
        )
        return path

    def find_session(class_name: str) -> dict | None:
        sessions = cluster.run_json("sessions", "history")["sessions"]
        return next((session for session in sessions if session["timeout_class"] == class_name), None)

    write_rules(1, "udp", "short")
    cluster.start()
    mirror_flows(cluster, [(CLIENT, 1000)], [b"first", b"second"])
    wait_until(lambda: find_session("udp"))
    time.sleep(1.5)  # Each tracker samples the clock after the packets.
    cluster.run("rules", "push", write_rules(2, "short", "udp"))
    wait_until(lambda: find_session("short"))
    cluster.run("rules", "push", write_rules(3, "udp", "short"))
    session = wait_until(lambda: find_session("udp"))
    assert session["last_activity_min"] == session["start"]


def test_tuple_query_lists_only_its_tuples(cluster: LocalCluster, tmp_path: Path) -> None:
    import_sessions(cluster, tmp_path, 3)

    def post_tuples(body: object) -> tuple[int, list[str]]:
        status, reply = cluster.send_admin_request("tracker-3", "POST", "/v1/sessions/history", body)
        return status, [session["client"] for session in json.loads(reply.splitlines()[-1]).get("sessions", [])]

    client, server = f"{CLIENT}:2001", "198.51.100.8:22"
    assert post_tuples([["tcp", client, server], ["udp", "[2001:db8::1]:0", "[2001:db8::2]:0"]]) == (200, [client])
    assert post_tuples([]) == (200, [])
    for body in (None, {}, ["tcp"], [["tcp", client, 1]], [["tcp", CLIENT, server]], [["icmp", client, server]]):
        assert post_tuples(body) == (400, []), body

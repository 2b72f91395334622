"""The causes in the session history, if a tracker has missed or deleted a change of the rules."""

import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

import pytest
from local_cluster import LocalCluster, pause_process, wait_until
from test_rules import write_rules
from test_sessions import HEADER, mirror_flows

CLIENT = "192.0.2.1"


def get_causes(cluster: LocalCluster, kind: str, *period: str) -> list[dict]:
    causes = cluster.run_json("sessions", "history", "--client", CLIENT, *period)["causes"]
    return [cause for cause in causes if cause["kind"] == kind]


@contextmanager
def stop_tracker(cluster: LocalCluster) -> Iterator[None]:
    pause_process(cluster.supervisor.pid)  # Otherwise `up` restarts the tracker at once.
    try:
        os.kill(cluster.get_nodes()["tracker-3"]["pid"], signal.SIGTERM)
        wait_until(lambda: cluster.get_nodes()["tracker-3"]["state"] == "unreachable")
        yield
    finally:
        cluster.supervisor.send_signal(signal.SIGCONT)
    cluster.wait_until_ready()


@pytest.mark.parametrize("change", ["unblock", "push"])
def test_block_that_ended_while_a_tracker_was_down_does_not_apply_afterwards(
    cluster: LocalCluster, tmp_path: Path, change: str
) -> None:
    if change == "unblock":
        cluster.run("rules", "block", CLIENT, "--for", "30d")
    else:
        rule = f'[[rule]]\nname = "banned"\naction = "block"\nsource = "{CLIENT}"\n'
        cluster.run("rules", "push", write_rules(tmp_path, 2, rule))
    wait_until(lambda: get_causes(cluster, "block"))
    with stop_tracker(cluster):
        cluster.run("rules", *(["unblock", CLIENT] if change == "unblock" else ["push", write_rules(tmp_path, 3)]))
        wait_until(lambda: all(cause["end"] for cause in get_causes(cluster, "block")))
        time.sleep(0.1)
        since = datetime.now().astimezone().isoformat()
        time.sleep(1)  # The times of rule sets are rounded down to seconds.
        cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
    assert get_causes(cluster, "block", "--since", since) == []
    assert [cause["end"] is not None for cause in get_causes(cluster, "block")] == [True]


def test_mode_that_ended_while_a_tracker_was_down_does_not_apply_after_a_later_edit(cluster: LocalCluster) -> None:
    mirror_flows(cluster, [(CLIENT, 1000)], [b"first", b"second"])
    cluster.run("rules", "mode", "198.51.100.7", "observe")
    path = f"/v1/sessions/history?client={CLIENT}"
    wait_until(lambda: "mode observe" in str(cluster.send_admin_request("tracker-3", "GET", path)[1]))
    with stop_tracker(cluster):
        cluster.run("rules", "mode", "198.51.100.7", "default")
        wait_until(lambda: all(cause["end"] for cause in get_causes(cluster, "mode")))
        time.sleep(3.1)  # Exceeds the allowed clock skew of 2 s, plus the rounding of a rule set's time to seconds.
        cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
        since = datetime.now().astimezone().isoformat()
    assert get_causes(cluster, "mode", "--since", since) == []
    assert [cause["end"] is not None for cause in get_causes(cluster, "mode")] == [True]


def test_block_applies_after_the_history_has_deleted_its_start(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 2)
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace('"168h"', '"1s"').replace("# history_retention", "history_retention"))
    cluster.start()
    cluster.run("rules", "block", CLIENT, "--for", "30d")

    def has_start_event() -> bool:
        return any(event["kind"] == "block_started" for event in cluster.run_json("sessions", "history")["events"])

    wait_until(has_start_event)
    wait_until(lambda: not has_start_event())
    assert [cause["end"] for cause in get_causes(cluster, "block", "--since", "0s")] == [None]


def test_mode_applies_although_no_stored_rule_set_has_it(cluster: LocalCluster) -> None:
    mirror_flows(cluster, [(CLIENT, 1000)], [b"first", b"second"])
    wait_until(lambda: cluster.run_json("sessions", "history")["sessions"])
    for index in range(20):
        cluster.run("rules", "add-server", f"198.51.100.{200 + index}", "udp/1")
    cluster.run("rules", "mode", "198.51.100.7", "bypass")
    assert [cause["end"] for cause in wait_until(lambda: get_causes(cluster, "mode"), 10)] == [None]
    cluster.run("rules", "mode", "198.51.100.7", "default")
    wait_until(lambda: [cause["end"] is not None for cause in get_causes(cluster, "mode")] == [True], 10)


def test_timed_blocks_do_not_displace_the_sessions_of_a_small_history(
    create_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    """The 56,000 starts take 875 KiB of the 1 MiB, and every segment lists the blocks."""
    cluster = create_cluster("--filters", 2)
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("history_mebibytes = 4096", "history_mebibytes = 1"))
    cluster.start()
    for index in range(200):
        cluster.run("rules", "block", f"203.0.113.{index}", "--for", "30d")
    for index in range(28):
        rows = (f"tcp,192.0.2.{index + 1},{port},198.51.100.7,22,strong,long\n" for port in range(1000, 3000))
        (tmp_path / "sessions.csv").write_text(HEADER + "".join(rows))
        cluster.run("sessions", "import", tmp_path / "sessions.csv")
        (first_session,) = cluster.run_json("sessions", "history", "--client", f"{CLIENT}:1000")["sessions"]
    (session,) = cluster.run_json("sessions", "history", "--client", "192.0.2.19:1000")["sessions"]
    assert session["start"] is not None
    assert sum(path.stat().st_size for path in (cluster.directory / "data/tracker-1/history").iterdir()) <= 1 << 20
    causes = cluster.run_json("sessions", "history", "--client", "203.0.113.0")["causes"]
    assert [(cause["kind"], cause["end"]) for cause in causes] == [("block", None)]
    assert first_session["start"] is not None


def test_history_names_the_rules_that_keep_a_client_from_joining(cluster: LocalCluster, tmp_path: Path) -> None:
    rules = "".join(
        f'[[rule]]\nname = "{name}"\naction = "deny"\nsource = "{source}"\n'
        for name, source in (("country", "192.0.2.0/24"), ("other-country", "203.0.113.0/24"))
    )
    cluster.run("rules", "push", write_rules(tmp_path, 2, rules))
    causes = wait_until(lambda: get_causes(cluster, "deny"))
    assert [cause["description"] for cause in causes] == ["the rule country drops every packet outside a session"]

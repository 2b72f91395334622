"""The histories after edits and lost disks. Each test checks the case without its trigger first."""

import shutil
import time
from datetime import datetime
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from test_history_causes import CLIENT, get_causes
from test_rules import write_rules
from test_sessions import HEADER


def test_a_later_edit_does_not_end_a_block_in_the_history_of_a_period(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "push", write_rules(tmp_path, 2, f'[[rule]]\naction = "block"\nsource = "{CLIENT}"\n'))
    until = datetime.now().astimezone()
    period = ("--until", until.isoformat())
    wait_until(lambda: [cause["end"] for cause in get_causes(cluster, "block", *period)] == [None])
    wait_until(lambda: int(time.time()) > until.timestamp())  # The times of rule sets are rounded down to seconds.
    cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
    wait_until(lambda: len(list(cluster.directory.glob("data/tracker-*/rules-*-*03"))) == 3)

    assert [cause["end"] for cause in get_causes(cluster, "block")] == [None]
    causes = get_causes(cluster, "block", *period)
    assert [cause["end"] for cause in causes] == [None]


def test_a_replaced_tracker_adds_no_block_of_another_server_to_the_history(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    body = '[timeouts]\nudp = "1s"\n[[rule]]\naction = "block"\ndestination = "198.51.100.99"\n'
    cluster.stop()  # A push would shorten the timeout only after the old one.
    shutil.copy(write_rules(tmp_path, 1, body), cluster.directory / "rules.toml")
    cluster.restore()
    cluster.start()
    sessions_path = tmp_path / "sessions.csv"
    sessions_path.write_text(f"{HEADER}udp,{CLIENT},1000,198.51.100.7,1000,strong,udp\n")
    cluster.run("sessions", "import", sessions_path)
    wait_until(lambda: get_causes(cluster, "timeout"))
    wait_until(lambda: get_causes(cluster, "block") == [])

    cluster.stop()  # Also frees the retained table, from which tracker-3 could record the session's end.
    shutil.rmtree(cluster.directory / "data/tracker-3")
    cluster.start()

    def find_history_with_new_tracker() -> dict | None:
        history = cluster.run_json("sessions", "history", "--client", CLIENT, "--all-events")
        return history if any("tracker-3" in event["seen_by"] for event in history["events"]) else None

    wait_until(lambda: any(cluster.directory.glob("data/tracker-3/rules-history-*01")))
    causes = [cause for cause in wait_until(find_history_with_new_tracker)["causes"] if cause["kind"] == "block"]
    assert causes == []


def test_rules_that_replace_a_lost_set_have_a_time(cluster: LocalCluster) -> None:
    cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
    assert cluster.run_json("rules", "history")["versions"][0]["time"] is not None
    cluster.stop()
    for path in list(cluster.directory.glob("data/*/rules*")):
        path.unlink()
    cluster.start()
    entries = wait_until(
        lambda: [entry for entry in cluster.run_json("rules", "history")["versions"] if entry["version"] > 2]
    )
    assert entries[0]["time"] is not None
    assert entries[0]["author"] == "seawall"

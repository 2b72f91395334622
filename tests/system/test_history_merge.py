"""The merged session history after a tracker's downtime."""

import time
from collections.abc import Callable
from datetime import datetime

import pytest
from local_cluster import LocalCluster, wait_until
from test_history_causes import CLIENT, get_causes, stop_tracker
from test_history_limits import import_sessions, make_period_options, wait_until_recorded
from test_sessions import HEADER


def import_rows(cluster: LocalCluster, *rows: str) -> None:
    path = cluster.directory / "sessions.csv"
    path.write_text(HEADER + "".join(f"{row}\n" for row in rows))
    cluster.run("sessions", "import", path)


def start_with_short_timeout(create_cluster: Callable[..., LocalCluster], connect_router) -> LocalCluster:
    cluster = create_cluster("--filters", 2)
    rules = 'version = 1\ntimeouts.short = "4s"\n'
    rules += 'protected = [{ prefix = "198.51.100.0/24", services = "udp/*@short" }]\n'
    (cluster.directory / "rules.toml").write_text(rules)
    connect_router(cluster.start())  # Without BFD, a stopped tracker holds expiry.
    return cluster


def test_tuple_query_does_not_end_the_limit_of_a_live_session(
    create_cluster: Callable[..., LocalCluster], connect_router
) -> None:
    cluster = start_with_short_timeout(create_cluster, connect_router)
    import_rows(
        cluster,
        f"udp,{CLIENT},1000,198.51.100.7,1000,weak,long",
        f"udp,{CLIENT},1001,198.51.100.7,1000,weak,short",
        f"udp,{CLIENT},1002,198.51.100.9,1000,weak,short",
    )
    wait_until_recorded(cluster, '"match_count":3')
    with stop_tracker(cluster):
        wait_until(lambda: len(get_causes(cluster, "timeout")) == 2)
        period = make_period_options()

    def get_limits() -> list[tuple[str, str | None]]:
        return [(cause["server"], cause["end"]) for cause in get_causes(cluster, "limit", *period)]

    expected = [("198.51.100.7:1000", None)]
    import_sessions(cluster, cluster.directory, 97)
    assert get_limits() == expected

    import_sessions(cluster, cluster.directory, 98)  # Adds the client's 101st session.
    assert get_limits() == expected


def test_limit_does_not_start_with_an_earlier_session_that_has_no_cap(cluster: LocalCluster) -> None:
    import_rows(cluster, f"tcp,{CLIENT},1000,198.51.100.7,1000,strong,long")
    wait_until_recorded(cluster, '"match_count":1')
    with stop_tracker(cluster):
        period = ("--until", datetime.now().astimezone().isoformat())
        time.sleep(1.2)  # A start is recorded to 0.1 s, and that of its limit is rounded down to seconds.
        import_rows(cluster, f"udp,{CLIENT},1001,198.51.100.7,1000,weak,long")
        assert get_causes(cluster, "limit", *period) == []
    assert get_causes(cluster, "limit", *period) == []


@pytest.mark.parametrize("reuses_tuples", [False, True])
def test_a_returning_tracker_adds_no_second_timeout(
    create_cluster: Callable[..., LocalCluster], connect_router, reuses_tuples: bool
) -> None:
    cluster = start_with_short_timeout(create_cluster, connect_router)
    ports = range(1000, 1030 if reuses_tuples else 1040)  # A query lists at most 100 sessions.

    def count_timeouts(name: str) -> int:
        reply = cluster.send_admin_request(name, "GET", f"/v1/sessions/history?client={CLIENT}")[1]
        return reply.count('"kind":"timeout"')

    with stop_tracker(cluster):
        import_rows(cluster, *(f"udp,{CLIENT},1000,198.51.100.7,{port},weak,long" for port in ports))
        import_rows(cluster, *(f"udp,{CLIENT},1001,198.51.100.7,{port},weak,short" for port in ports))
        wait_until(lambda: len(cluster.run_json("sessions", "list")["sessions"]) == len(ports))
        time.sleep(2.5)  # Exceeds the allowed clock skew of 2 s, but not the 8 s of a sweep for expired entries.
    if reuses_tuples:
        import_rows(cluster, *(f"udp,{CLIENT},1001,198.51.100.7,{port},weak,long" for port in ports))
    wait_until(lambda: count_timeouts("tracker-1") == len(ports))
    assert len(get_causes(cluster, "timeout")) == len(ports)

"""Voters get their data volumes back after a start without them, and the images differ or need a recovery."""

import contextlib
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from test_restore import FILTERS, TRACKERS, NodeProcesses
from test_returning_volumes import get_session_counts, return_volume
from test_rule_changes import import_sessions

RESUBMISSION_TIMEOUT_SECONDS = 10


@pytest.fixture
def nodes(create_cluster: Callable[..., LocalCluster], voter_count: int) -> Iterator[NodeProcesses]:
    processes = NodeProcesses(create_cluster("--trackers", voter_count, "--filters", 2))
    yield processes
    processes.kill_nodes(list(processes.processes))


def start_site(nodes: NodeProcesses, voter_count: int) -> None:
    """Returns once every voter has written to its image."""
    paths = [nodes.site.directory / "data" / name / "image" for name in TRACKERS[:voter_count]]
    old_contents = {path: path.read_bytes() for path in paths if path.exists()}
    nodes.start_nodes(TRACKERS[:voter_count] + FILTERS)
    nodes.site.wait_until_ready()
    wait_until(lambda: all(path.exists() and path.read_bytes() != old_contents.get(path) for path in paths))


def stop_nodes(nodes: NodeProcesses, names: list[str]) -> None:
    for name in names:
        nodes.processes[name].send_signal(signal.SIGINT)
    for name in names:
        assert nodes.processes[name].wait(timeout=30) == 0
        del nodes.processes[name]


def restart_without_volumes(nodes: NodeProcesses, voter_count: int, volume_directory: Path) -> None:
    stop_nodes(nodes, list(nodes.processes))
    for name in TRACKERS[:voter_count]:
        (nodes.site.directory / "data" / name).rename(volume_directory / name)
    start_site(nodes, voter_count)


def wait_for_resubmission(site: LocalCluster) -> set[int | None]:
    """Returns the session counts once every node has 50 sessions, or after RESUBMISSION_TIMEOUT_SECONDS."""
    with contextlib.suppress(AssertionError):
        wait_until(lambda: get_session_counts(site) == {50}, RESUBMISSION_TIMEOUT_SECONDS)
    return get_session_counts(site)


@pytest.mark.parametrize("voter_count", [3])
def test_an_outdated_image_revives_no_expired_session(nodes: NodeProcesses, voter_count: int, tmp_path: Path) -> None:
    rules = nodes.site.directory / "rules.toml"
    rules.write_text(rules.read_text().replace('udp = "2m"', 'udp = "15s"'))
    start_site(nodes, voter_count)
    import_sessions(nodes.site, tmp_path, server_port=50000)
    # A backup stops, so that every image includes the last view.
    primary = wait_until(lambda: [name for name, node in nodes.site.get_nodes().items() if node.get("is_primary")])[0]
    outdated_voter, other_voter = (name for name in TRACKERS if name != primary)
    stop_nodes(nodes, [outdated_voter])
    outdated_volume = tmp_path / "outdated" / outdated_voter
    shutil.copytree(nodes.site.directory / "data" / outdated_voter, outdated_volume)
    nodes.start_nodes([outdated_voter])  # Without a router, a lost tracker would stop expiry.
    wait_until(lambda: get_session_counts(nodes.site) == {0}, timeout_seconds=120)
    nodes.kill_nodes([outdated_voter, other_voter])
    restart_without_volumes(nodes, voter_count, tmp_path)
    for volume in (tmp_path / primary, outdated_volume):
        return_volume(nodes, volume)
    session_counts = wait_for_resubmission(nodes.site)
    assert session_counts == {0}


@pytest.mark.parametrize("voter_count", [2])
def test_a_single_old_image_does_not_replace_the_table_of_an_intact_voter(
    nodes: NodeProcesses, voter_count: int, tmp_path: Path
) -> None:
    start_site(nodes, voter_count)
    import_sessions(nodes.site, tmp_path, server_port=50000)
    for _ in range(2):  # Each restart raises the epoch of the images.
        stop_nodes(nodes, list(nodes.processes))
        start_site(nodes, voter_count)
    restart_without_volumes(nodes, voter_count, tmp_path)
    return_volume(nodes, tmp_path / TRACKERS[0])
    session_counts = get_session_counts(nodes.site)
    assert session_counts == {0}


@pytest.mark.parametrize("voter_count", [3])
def test_two_images_that_return_newest_first_keep_their_sessions(
    nodes: NodeProcesses, voter_count: int, tmp_path: Path
) -> None:
    start_site(nodes, voter_count)
    import_sessions(nodes.site, tmp_path, server_port=50000)
    stop_nodes(nodes, list(nodes.processes))
    older_volume = tmp_path / "older" / TRACKERS[1]  # It lacks the view of the next start.
    shutil.copytree(nodes.site.directory / "data" / TRACKERS[1], older_volume)
    start_site(nodes, voter_count)
    restart_without_volumes(nodes, voter_count, tmp_path)
    for volume in (tmp_path / TRACKERS[0], older_volume):
        return_volume(nodes, volume)
    session_counts = wait_for_resubmission(nodes.site)
    assert session_counts == {50}

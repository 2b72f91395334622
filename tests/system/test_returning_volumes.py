"""A site starts without the trackers' data volumes, which then return one at a time."""

import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from test_restore import FILTERS, TRACKERS, NodeProcesses
from test_rule_changes import import_sessions


@pytest.fixture
def nodes(create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> Iterator[NodeProcesses]:
    """Yields an empty site. The trackers' earlier data directories are in `tmp_path`, and have 50 sessions."""
    site = create_cluster("--filters", 2).start()
    import_sessions(site, tmp_path, server_port=50000)
    site.stop()
    for name in TRACKERS:
        (site.directory / "data" / name).rename(tmp_path / name)
    processes = NodeProcesses(site)
    processes.start_nodes(TRACKERS + FILTERS)
    yield processes
    processes.kill_nodes(list(processes.processes))


def return_volume(nodes: NodeProcesses, volume: Path) -> None:
    nodes.site.wait_until_ready()
    data_directory = nodes.site.directory / "data" / volume.name
    nodes.kill_nodes([volume.name])
    shutil.rmtree(data_directory)
    volume.rename(data_directory)
    nodes.start_nodes([volume.name])
    nodes.site.wait_until_ready()


def get_session_counts(site: LocalCluster) -> set[int | None]:
    return {node.get("session_count") for node in site.get_nodes().values()}


def test_volumes_that_return_one_at_a_time_keep_their_sessions(nodes: NodeProcesses, tmp_path: Path) -> None:
    for name in TRACKERS:
        return_volume(nodes, tmp_path / name)
    wait_until(lambda: get_session_counts(nodes.site) == {50})


def test_the_only_returning_image_is_kept_and_can_be_restored(nodes: NodeProcesses, tmp_path: Path) -> None:
    data_root = nodes.site.directory / "data"
    content = (tmp_path / TRACKERS[0] / "image").read_bytes()
    return_volume(nodes, tmp_path / TRACKERS[0])
    wait_until(lambda: any((data_root / TRACKERS[0]).glob("image-unrelated-*")))
    (kept_image,) = (data_root / TRACKERS[0]).glob("image-unrelated-*")
    assert kept_image.read_bytes() == content
    assert get_session_counts(nodes.site) == {0}

    for name in TRACKERS[:2]:  # The procedure of docs/backup.md.
        nodes.processes[name].terminate()
        assert nodes.processes[name].wait(timeout=30) == 0
        shutil.copy(kept_image, data_root / name / "image")
        nodes.start_nodes([name])
        nodes.site.wait_until_ready()
    wait_until(lambda: get_session_counts(nodes.site) == {50})

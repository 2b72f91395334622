"""What the voters' disks keep across a stop of the whole site."""

import os
import shutil
import signal
from collections.abc import Callable

from local_cluster import LocalCluster, wait_until
from probe_network import Network


def test_a_stop_replaces_deleted_images(cluster: LocalCluster) -> None:
    network = Network(cluster)
    image_paths = [cluster.directory / "data" / f"tracker-{number}" / "image" for number in (1, 2, 3)]
    wait_until(lambda: all(path.exists() for path in image_paths))
    for path in image_paths:
        path.unlink()
    network.establish_session(40000)
    cluster.stop()
    cluster.start()
    network.require_session_everywhere(40000)


def test_a_voter_that_cannot_save_its_table_exits_with_1(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--trackers", 2, "--filters", 1)
    cluster.start_nodes("tracker-1", "tracker-2", "filter-1")
    cluster.wait_until_ready()
    shutil.move(cluster.directory / "data" / "tracker-1", cluster.directory / "moved")
    (cluster.directory / "data" / "tracker-1").touch()
    assert cluster.stop_nodes(*cluster.processes, signal_number=signal.SIGINT) == [1, 0, 0]


def test_a_voter_with_an_unreadable_image_refuses_to_start_as_a_non_voter(cluster: LocalCluster) -> None:
    cluster.stop()
    image_path = cluster.directory / "data/tracker-1/image"
    image_path.unlink(missing_ok=True)
    image_path.mkdir()  # Every read fails with EISDIR.
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace("voter = true", "voter = false", 1))
    assert "unreadable image" in cluster.run("tracker", "--name", "tracker-1", expected_exit_code=1).stderr


def test_a_voter_with_an_image_refuses_to_start_as_a_non_voter(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    cluster.stop()
    for name in ("tracker-2", "tracker-3"):
        (cluster.directory / "data" / name / "image").unlink()
    config_path = cluster.directory / "cluster.toml"
    config = config_path.read_text()
    config_path.write_text(config.replace("voter = true", "voter = false", 1))
    assert "voter = true" in cluster.run("tracker", "--name", "tracker-1", expected_exit_code=1).stderr
    config_path.write_text(config)
    cluster.start()
    network.require_session_everywhere(40000)


def test_a_large_image_restores_a_site_that_has_no_other(create_cluster) -> None:
    cluster = create_cluster("--filters", 2)
    names = ("tracker-1", "tracker-2", "tracker-3", "filter-1", "filter-2")
    cluster.start_nodes(*names)
    cluster.wait_until_ready()
    network = Network(cluster)
    network.establish_session(40000)
    cluster.stop_nodes(*names, signal_number=signal.SIGINT)
    for name in names[:2]:
        (cluster.directory / "data" / name / "image").unlink()
    os.truncate(cluster.directory / "data/tracker-3/image", 64 << 20)  # The zeros are ignored like a torn record.
    cluster.start_nodes(*names)
    cluster.wait_until_ready()
    network.require_session_everywhere(40000)

"""A site starts from empty data directories, as in a restore, and an old data directory then returns."""

import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import pytest
from local_cluster import SEAWALL, LocalCluster, wait_until
from test_lost_change_log import change_rules, write_rules
from test_rule_changes import import_sessions
from test_rules import get_server_addresses

BACKUP_SERVER, NEW_SERVER, PUSHED_SERVER = "198.51.100.1", "198.51.100.2", "198.51.100.3"
TRACKERS, FILTERS = ["tracker-1", "tracker-2", "tracker-3"], ["filter-1", "filter-2"]


@pytest.fixture
def site(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    return create_cluster("--filters", 2).start()


class NodeProcesses:
    """Runs nodes without the supervisor, which would restart them."""

    def __init__(self, site: LocalCluster) -> None:
        self.site = site
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            command = [str(SEAWALL), name.split("-")[0], "--name", name, "--cluster", str(self.site.directory)]
            self.processes[name] = subprocess.Popen(command)

    def kill_nodes(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def recover_from_empty_disks(self, names: list[str]) -> None:
        for name in names:
            shutil.rmtree(self.site.directory / "data" / name)
        self.start_nodes(names)
        wait_until(lambda: self.site.run("cluster", "recover", expected_exit_code=None).returncode == 0)
        wait_until(lambda: sum(node["state"] == "ready" for node in self.site.get_nodes().values()) == len(names))


@pytest.fixture
def nodes(site: LocalCluster) -> Iterator[NodeProcesses]:
    processes = NodeProcesses(site)
    yield processes
    processes.kill_nodes(list(processes.processes))


def wait_for_next_seconds() -> None:
    """Separates the times of earlier and later changes, which are recorded in whole seconds."""
    start_time = int(time.time())
    wait_until(lambda: int(time.time()) > start_time + 1)


def wait_for_rule_version(site: LocalCluster, version_min: int) -> None:
    wait_until(lambda: all((node.get("rule_version") or 0) >= version_min for node in site.get_nodes().values()))
    site.wait_until_ready()


@pytest.mark.parametrize("returning_name", ["tracker-1", "filter-2"])
def test_a_disk_from_before_a_restore_undoes_no_change(
    site: LocalCluster, nodes: NodeProcesses, returning_name: str
) -> None:
    names = list(site.get_nodes())
    change_rules(site, "add-server", BACKUP_SERVER, "udp/1")
    (site.directory / "rules.toml").write_text(site.run("rules", "show").stdout)
    site.stop()
    site.start()  # Raises the epoch.
    for host in range(10, 16):
        change_rules(site, "add-server", f"198.51.100.{host}", "udp/1")  # Versions 3 to 8.
    site.stop()
    wait_for_next_seconds()

    nodes.recover_from_empty_disks([name for name in names if name != returning_name])
    site.run("rules", "add-server", NEW_SERVER, "udp/1")
    site.run("rules", "push", write_rules(site, 6, [PUSHED_SERVER]))
    nodes.start_nodes([returning_name])
    wait_for_rule_version(site, 8)
    assert get_server_addresses(site) == [BACKUP_SERVER, NEW_SERVER, PUSHED_SERVER]

    # The returning node's history has other content under versions 3 to 8.
    assert site.send_admin_request(returning_name, "GET", "/v1/rules?version=3")[0] == 404
    assert len(tomllib.loads(site.run("rules", "show", 3).stdout)["server"]) == 2
    assert len(tomllib.loads(site.run("rules", "show", 8).stdout)["server"]) == 7
    assert site.run_json("rules", "rollback")["restored_version"] <= 3
    assert get_server_addresses(site) == [BACKUP_SERVER, NEW_SERVER]


@pytest.mark.parametrize("edit_count", [0, 1])
def test_an_old_disk_serves_no_other_content_under_a_reused_version(
    site: LocalCluster, nodes: NodeProcesses, edit_count: int
) -> None:
    """Version 3 of the restored cluster is its initial set, or with `edit_count` an edit of that set."""
    change_rules(site, "add-server", "198.51.100.10", "udp/1")
    change_rules(site, "add-server", "198.51.100.11", "udp/1")
    site.stop()
    wait_for_next_seconds()
    write_rules(site, 3 - edit_count, [BACKUP_SERVER]).rename(site.directory / "rules.toml")
    nodes.recover_from_empty_disks(TRACKERS[1:] + FILTERS)
    if edit_count:
        site.run("rules", "add-server", NEW_SERVER, "udp/1")
    expected_servers = get_server_addresses(site)
    site.run("rules", "push", write_rules(site, 4, [BACKUP_SERVER, PUSHED_SERVER]))
    nodes.start_nodes(TRACKERS[:1])
    wait_for_rule_version(site, 4)

    assert site.send_admin_request(TRACKERS[0], "GET", "/v1/rules?version=3")[0] == 404
    assert site.run_json("rules", "rollback", "--confirm")["restored_version"] == 3
    assert get_server_addresses(site) == expected_servers


def test_a_rollback_restores_the_set_of_a_disk_from_before_a_restore(site: LocalCluster, nodes: NodeProcesses) -> None:
    for host in range(10, 30):  # Versions 2 to 21. The history omits the last ones of such a burst.
        site.run("rules", "add-server", f"198.51.100.{host}", "udp/1")
    old_servers = get_server_addresses(site)
    site.stop()
    nodes.recover_from_empty_disks(TRACKERS[:2] + FILTERS)
    site.run("rules", "add-server", NEW_SERVER, "udp/1")
    nodes.start_nodes(TRACKERS[2:])
    wait_for_rule_version(site, 21)
    assert get_server_addresses(site) == [NEW_SERVER]

    wait_until(lambda: site.run("rules", "show", 21, expected_exit_code=None).returncode == 0)
    site.run("rules", "rollback", 21, "--servers", "replace", "--confirm")
    assert get_server_addresses(site) == old_servers


def test_an_edit_after_a_start_without_the_data_volumes_erases_no_inventory(
    site: LocalCluster, nodes: NodeProcesses, tmp_path: Path
) -> None:
    """No operator has given up the volumes, because every node answers and so no recovery is forced."""
    for server in (BACKUP_SERVER, PUSHED_SERVER):
        change_rules(site, "add-server", server, "udp/1")
    site.stop()
    (site.directory / "data").rename(tmp_path / "volumes")
    nodes.start_nodes(TRACKERS + FILTERS)
    site.wait_until_ready()
    site.run("rules", "add-server", NEW_SERVER, "udp/1")

    nodes.kill_nodes(TRACKERS[:1])
    shutil.rmtree(site.directory / "data" / TRACKERS[0])
    (tmp_path / "volumes" / TRACKERS[0]).rename(site.directory / "data" / TRACKERS[0])
    nodes.start_nodes(TRACKERS[:1])
    wait_for_rule_version(site, 3)
    assert get_server_addresses(site) == [BACKUP_SERVER, PUSHED_SERVER]


def test_a_rollback_restores_the_edits_that_an_old_disk_replaced(site: LocalCluster, nodes: NodeProcesses) -> None:
    site.stop()
    site.start()  # Raises the epoch.
    for host in range(10, 14):
        change_rules(site, "add-server", f"198.51.100.{host}", "udp/1")  # Versions 2 to 5.
    site.stop()
    wait_for_next_seconds()
    nodes.recover_from_empty_disks(TRACKERS[:2] + FILTERS)
    site.run("rules", "add-server", NEW_SERVER, "udp/1")  # Version 2 again.
    nodes.start_nodes(TRACKERS[2:])
    wait_for_rule_version(site, 5)

    assert NEW_SERVER in site.run("rules", "show", 2).stdout
    site.run("rules", "rollback", 2, "--servers", "replace", "--confirm")
    assert get_server_addresses(site) == [NEW_SERVER]


def test_every_node_serves_a_version_that_two_primaries_made_at_different_times(
    site: LocalCluster, nodes: NodeProcesses
) -> None:
    """A failover during a push leaves such copies only in a race, so the test repeats the push after a restore."""
    path = write_rules(site, 2, [PUSHED_SERVER])
    site.run("rules", "push", path, "--confirm")
    wait_for_rule_version(site, 2)
    site.stop()
    wait_for_next_seconds()
    nodes.recover_from_empty_disks(TRACKERS[1:] + FILTERS)
    site.run("rules", "push", path, "--confirm")
    nodes.start_nodes(TRACKERS[:1])
    wait_for_rule_version(site, 2)
    site.run("rules", "push", write_rules(site, 3, [PUSHED_SERVER, NEW_SERVER]), "--confirm")
    wait_for_rule_version(site, 3)

    replies = [site.send_admin_request(name, "GET", "/v1/rules?version=2") for name in TRACKERS + FILTERS]
    assert [(status, PUSHED_SERVER in body) for status, body in replies] == [(200, True)] * len(replies)
    assert site.run_json("rules", "rollback", "--confirm")["restored_version"] == 2
    assert get_server_addresses(site) == [PUSHED_SERVER]


def test_the_expiry_of_a_restored_block_erases_no_inventory(site: LocalCluster, nodes: NodeProcesses) -> None:
    site.run("rules", "add-server", BACKUP_SERVER, "udp/1")
    site.run("rules", "block", "203.0.113.9", "--for", "3s")
    backup = site.run("rules", "show").stdout
    assert "203.0.113.9" in backup
    (site.directory / "rules.toml").write_text(backup)
    site.stop()
    nodes.start_nodes(TRACKERS + FILTERS)  # Raises the epoch.
    site.wait_until_ready()
    for host in range(10, 16):
        change_rules(site, "add-server", f"198.51.100.{host}", "udp/1")
    expected_servers = get_server_addresses(site)
    version = tomllib.loads(site.run("rules", "show").stdout)["version"]

    nodes.kill_nodes(TRACKERS + FILTERS)
    nodes.recover_from_empty_disks(TRACKERS[:2] + FILTERS)
    wait_until(lambda: "203.0.113.9" not in site.run("rules", "show").stdout)
    nodes.start_nodes(TRACKERS[2:])
    wait_for_rule_version(site, version)
    assert get_server_addresses(site) == expected_servers


@pytest.mark.parametrize("has_later_epoch", [True, False])
def test_a_start_without_the_data_volumes_erases_no_image(
    site: LocalCluster, nodes: NodeProcesses, tmp_path: Path, has_later_epoch: bool
) -> None:
    """`has_later_epoch` says whether the images or the empty table have been through one more restart."""
    if has_later_epoch:
        site.stop()
        site.start()
    import_sessions(site, tmp_path, server_port=50000)
    site.stop()
    for name in TRACKERS:
        (site.directory / "data" / name).rename(tmp_path / name)
    if not has_later_epoch:
        site.start()
        site.stop()
    nodes.start_nodes(TRACKERS + FILTERS)
    site.wait_until_ready()

    nodes.kill_nodes(TRACKERS)
    for name in TRACKERS:
        shutil.rmtree(site.directory / "data" / name)
        (tmp_path / name).rename(site.directory / "data" / name)
    nodes.start_nodes(TRACKERS)
    site.wait_until_ready()
    assert [site.get_nodes()[name]["session_count"] for name in TRACKERS] == [50] * len(TRACKERS)

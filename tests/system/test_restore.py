"""A cluster_id has one history: restores, bootstraps, missing data volumes and forced recoveries."""

import json
import os
import re
import shutil
import signal
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import LocalCluster, pause_process, run_seawall, wait_until
from test_earlier_files import RELEASED_FIXTURE
from test_init import HOST_ARGUMENTS, HOST_LIST
from test_lost_change_log import change_rules, write_rules
from test_rule_changes import import_sessions
from test_rules import get_server_addresses
from test_secrets import run_until_exit

BACKUP_SERVER, NEW_SERVER, PUSHED_SERVER = "198.51.100.1", "198.51.100.2", "198.51.100.3"
TRACKERS, FILTERS = ["tracker-1", "tracker-2", "tracker-3"], ["filter-1", "filter-2"]


@pytest.fixture
def site(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    return create_cluster("--filters", 2).start()


def force_recovery(site: LocalCluster) -> None:
    wait_until(lambda: site.run("cluster", "recover", expected_exit_code=None).returncode == 0)
    wait_until(lambda: count_ready_nodes(site) == len(site.processes))


def count_ready_nodes(site: LocalCluster) -> int:
    return sum(node["state"] == "ready" for node in site.get_nodes().values())


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def read_cluster_id(directory: Path) -> str:
    return tomllib.loads((directory / "cluster.toml").read_text())["cluster_id"]


def wait_for_advice(site: LocalCluster, command: str) -> None:
    """Returns once every node is down, and names `command` in its status."""
    wait_until(lambda: all(f"`{command}`" in node.get("reason", "") for node in site.get_nodes().values()))
    assert {node["state"] for node in site.get_nodes().values()} == {"down"}
    assert command in site.run("status").stdout


def get_version_contents(site: LocalCluster, version: int) -> set[str]:
    """Returns the different contents that the nodes serve for `version`."""
    replies = [site.send_admin_request(name, "GET", f"/v1/rules?version={version}") for name in TRACKERS + FILTERS]
    assert {status for status, _ in replies} <= {200, 404}
    return {body for status, body in replies if status == 200}


@pytest.mark.parametrize("returning_name", ["tracker-1", "filter-2"])
def test_a_disk_from_before_a_restore_is_refused_and_undoes_no_change(
    site: LocalCluster, tmp_path: Path, returning_name: str
) -> None:
    change_rules(site, "add-server", BACKUP_SERVER, "udp/1")
    (site.directory / "rules.toml").write_text(site.run("rules", "show").stdout)
    site.stop()
    site.start()  # Raises the epoch.
    for host in range(10, 16):
        change_rules(site, "add-server", f"198.51.100.{host}", "udp/1")  # Versions 3 to 8.
    site.stop()
    old_directory = site.restore()
    old_data = shutil.copytree(old_directory / "data" / returning_name, site.directory / "data" / returning_name)
    old_files = read_files(old_data)

    other_names = [name for name in TRACKERS + FILTERS if name != returning_name]
    site.start_nodes(*other_names)
    force_recovery(site)
    site.run("rules", "add-server", NEW_SERVER, "udp/1")
    site.run("rules", "push", write_rules(site, 6, [PUSHED_SERVER]))
    refusal = run_until_exit(site, returning_name)
    assert refusal.returncode == 1
    assert read_cluster_id(old_directory) in refusal.stderr and read_cluster_id(site.directory) in refusal.stderr
    assert read_files(old_data) == old_files

    shutil.rmtree(old_data)
    site.start_nodes(returning_name)
    site.wait_until_ready()
    assert get_server_addresses(site) == [BACKUP_SERVER, NEW_SERVER, PUSHED_SERVER]
    assert [NEW_SERVER in content for content in get_version_contents(site, 3)] == [True]
    assert site.run_json("rules", "rollback")["restored_version"] == 3
    assert get_server_addresses(site) == [BACKUP_SERVER, NEW_SERVER]


def test_a_voter_that_outlives_a_restore_undoes_no_change_and_answers_no_command(site: LocalCluster) -> None:
    for host in range(10, 13):
        change_rules(site, "add-server", f"198.51.100.{host}", "udp/1")  # Versions 2 to 4.
    site.stop()
    site.start_nodes(*TRACKERS, *FILTERS)
    site.wait_until_ready()
    old_voter = site.processes.pop("tracker-1")
    try:
        pause_process(old_voter.pid)
        site.stop_nodes(*site.processes)
        site.restore()
        site.start_nodes(*TRACKERS[1:], *FILTERS)
        force_recovery(site)
        site.run("rules", "add-server", NEW_SERVER, "udp/1")
        os.kill(old_voter.pid, signal.SIGCONT)
        wait_until(lambda: site.get_nodes()["tracker-2"]["counters"]["peer_refusals"] > 0)
        assert "cluster_id" in site.get_nodes()["tracker-1"]["error"]
        assert get_server_addresses(site) == [NEW_SERVER]
        assert NEW_SERVER in site.run("rules", "show", 2).stdout
        site.run("rules", "show", 4, expected_exit_code=1)
    finally:
        old_voter.kill()
        old_voter.wait()


def test_a_restore_takes_the_rules_from_a_surviving_disk(site: LocalCluster) -> None:
    change_rules(site, "add-server", BACKUP_SERVER, "udp/1")
    shown_rules = site.run("rules", "show").stdout
    site.stop()
    surviving_data = shutil.copytree(site.directory / "data/filter-1", site.directory.parent / "surviving-data")
    old_files = read_files(surviving_data)
    site.restore("--rules-from", surviving_data)
    assert read_files(surviving_data) == old_files
    assert tomllib.loads(site.start().run("rules", "show").stdout) == tomllib.loads(shown_rules)


def test_a_restore_refuses_the_history_of_the_first_release(create_cluster: Callable[..., LocalCluster]) -> None:
    site = create_cluster()
    shutil.copytree(RELEASED_FIXTURE / "site", site.directory, dirs_exist_ok=True, copy_function=shutil.copyfile)
    old_directory = site.restore()
    shutil.copytree(old_directory / "data/filter-2", site.directory / "data/filter-2")
    assert "belongs to cluster" in run_until_exit(site, "filter-2").stderr


def test_a_restore_keeps_comments_and_writes_bundles_with_a_new_id(tmp_path: Path) -> None:
    old, new = tmp_path / "old", tmp_path / "new"
    (tmp_path / "hosts").write_text(HOST_LIST)
    run_seawall("init", old, "--hosts", tmp_path / "hosts", *HOST_ARGUMENTS)
    old_id, text = read_cluster_id(old), (old / "cluster.toml").read_text() + "# Rack 7\n"
    (old / "cluster.toml").write_text(text.replace(old_id, old_id.upper()))
    run_seawall("restore", old, new)
    new_id = read_cluster_id(new)
    assert new_id != old_id
    for directory in (new, new / "bundles/192.0.2.11", new / "bundles/192.0.2.12"):
        assert (directory / "cluster.toml").read_text() == text.replace(old_id, new_id)
        assert [path.name for path in directory.glob("secrets/bootstrap-*")] == [f"bootstrap-{new_id}.toml"]
        assert (directory / "secrets/cluster.key").read_bytes() == (old / "secrets/cluster.key").read_bytes()
        assert {path.stat().st_mode & 0o077 for path in directory.glob("secrets/**/*")} == {0}


@pytest.mark.parametrize("damaged_name", ["cluster.toml", "rules.toml", "secrets/cluster.key"])
def test_a_refused_restore_names_the_file_and_changes_nothing(
    create_cluster: Callable[..., LocalCluster], tmp_path: Path, damaged_name: str
) -> None:
    backup = create_cluster().directory
    files = read_files(backup)
    assert "already exists" in run_seawall("restore", backup, backup, expected_exit_code=1).stderr
    assert read_files(backup) == files
    (backup / damaged_name).write_text("damaged")
    assert damaged_name in run_seawall("restore", backup, tmp_path / "new", expected_exit_code=1).stderr
    assert not (tmp_path / "new").exists()


def test_an_expired_permit_starts_a_site_only_by_command(create_cluster: Callable[..., LocalCluster]) -> None:
    site = create_cluster("--filters", 2)
    (permit,) = site.directory.glob("secrets/bootstrap-*")
    permit.write_text(re.sub(r"expiry_time = \d+", "expiry_time = 1", permit.read_text()))
    site.start_supervisor()
    wait_for_advice(site, "seawall cluster bootstrap")
    site.run("cluster", "bootstrap")
    site.wait_until_ready()
    assert not permit.exists()


def test_nodes_consume_the_permit_without_any_command(create_cluster: Callable[..., LocalCluster]) -> None:
    site = create_cluster("--filters", 1)
    site.start_supervisor()
    wait_until(lambda: not any(site.directory.glob("secrets/bootstrap-*")))
    site.wait_until_ready()


@pytest.mark.parametrize("unmounted_names", [TRACKERS, TRACKERS + FILTERS], ids=["trackers", "all"])
def test_a_site_waits_for_its_data_volumes_and_loses_nothing(
    site: LocalCluster, tmp_path: Path, unmounted_names: list[str]
) -> None:
    site.stop()
    outdated_volume = shutil.copytree(site.directory / "data/tracker-1", tmp_path / "outdated")
    site.start()
    change_rules(site, "add-server", BACKUP_SERVER, "udp/1")
    import_sessions(site, tmp_path, server_port=50000)
    site.stop()
    for name in unmounted_names:
        (site.directory / "data" / name).rename(tmp_path / name)
    site.start_nodes(*TRACKERS, *FILTERS)
    wait_for_advice(site, "seawall restore")
    for command in (("cluster", "recover"), ("cluster", "bootstrap")):
        assert "seawall restore" in site.run(*command, expected_exit_code=1).stderr

    def return_volume(name: str, volume: Path) -> None:
        site.stop_nodes(name)
        shutil.rmtree(site.directory / "data" / name)
        volume.rename(site.directory / "data" / name)
        site.start_nodes(name)

    return_volume("tracker-1", outdated_volume)
    wait_for_advice(site, "seawall cluster recover")
    return_volume("tracker-2", tmp_path / "tracker-2")
    site.wait_until_ready()
    assert {node["session_count"] for node in site.get_nodes().values()} == {50}
    assert get_server_addresses(site) == [BACKUP_SERVER]


def test_the_only_remaining_volume_starts_the_site_by_command(site: LocalCluster, tmp_path: Path) -> None:
    change_rules(site, "add-server", BACKUP_SERVER, "udp/1")
    import_sessions(site, tmp_path, server_port=50000)
    site.stop()
    for name in TRACKERS[:2] + FILTERS:
        shutil.rmtree(site.directory / "data" / name)
    site.start_nodes(*TRACKERS, *FILTERS)
    wait_for_advice(site, "seawall cluster recover")
    force_recovery(site)
    assert {node["session_count"] for node in site.get_nodes().values()} == {50}
    assert get_server_addresses(site) == [BACKUP_SERVER]


def test_an_outdated_volume_starts_no_site_and_a_complete_one_does(site: LocalCluster, tmp_path: Path) -> None:
    data = site.directory / "data"
    site.stop()
    outdated_volume = shutil.copytree(data / "tracker-1", tmp_path / "outdated")
    import_sessions(site.start(), tmp_path, server_port=50000)
    site.stop()
    complete_volume = (data / "tracker-1").rename(tmp_path / "complete")
    outdated_volume.rename(data / "tracker-1")
    for name in TRACKERS[1:]:
        shutil.rmtree(data / name)
    site.start_nodes(*TRACKERS, *FILTERS)
    wait_for_advice(site, "seawall cluster recover")

    site.stop_nodes("tracker-1")
    shutil.rmtree(data / "tracker-1")
    complete_volume.rename(data / "tracker-1")
    site.start_nodes("tracker-1")
    site.wait_until_ready()
    assert {node["session_count"] for node in site.get_nodes().values()} == {50}


def test_old_disks_recover_from_a_voter_that_was_added_later(
    create_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    site = create_cluster("--trackers", 2, "--filters", 1).start()
    site.stop()
    earlier_data = shutil.copytree(site.directory / "data", tmp_path / "earlier")
    site.start().run("cluster", "add", "tracker-3", "--role", "tracker")
    site.wait_until_ready()
    change_rules(site, "add-server", NEW_SERVER, "udp/1")
    import_sessions(site, tmp_path, server_port=50000)
    site.stop()
    for name in ("tracker-1", "tracker-2", "filter-1"):
        shutil.rmtree(site.directory / "data" / name)
        (earlier_data / name).rename(site.directory / "data" / name)
    site.start()
    assert [node["session_count"] for node in site.get_nodes().values()] == [50] * 4
    assert get_server_addresses(site) == [NEW_SERVER]


def recover_from_earlier_disks(site: LocalCluster, earlier_data: Path, absent_name: str) -> None:
    """Gives up the changes since `earlier_data` was copied, which only the stopped node `absent_name` keeps."""
    site.stop()
    names = [name for name in TRACKERS + FILTERS if name != absent_name]
    for name in names:
        shutil.rmtree(site.directory / "data" / name)
        (earlier_data / name).rename(site.directory / "data" / name)
    site.start_nodes(*names)
    force_recovery(site)


def test_every_node_serves_a_version_that_two_primaries_made_at_different_times(
    site: LocalCluster, tmp_path: Path
) -> None:
    """A failover during a push leaves such copies only in a race, so the test repeats the push after a recovery."""
    site.stop()
    earlier_data = shutil.copytree(site.directory / "data", tmp_path / "earlier")
    path = write_rules(site, 2, [PUSHED_SERVER])
    change_rules(site.start(), "push", path, "--confirm")
    push_time = int(time.time())
    recover_from_earlier_disks(site, earlier_data, TRACKERS[0])
    wait_until(lambda: int(time.time()) > push_time + 1)  # Records have whole seconds.
    site.run("rules", "push", path, "--confirm")
    site.start_nodes(*TRACKERS[:1])
    site.wait_until_ready()
    change_rules(site, "push", write_rules(site, 3, [PUSHED_SERVER, NEW_SERVER]), "--confirm")

    replies = [site.send_admin_request(name, "GET", "/v1/rules?version=2") for name in TRACKERS + FILTERS]
    assert [(status, PUSHED_SERVER in body) for status, body in replies] == [(200, True)] * len(replies)
    assert site.run_json("rules", "rollback", "--confirm")["restored_version"] == 2
    assert get_server_addresses(site) == [PUSHED_SERVER]


@pytest.mark.parametrize(("abandoned_count", "later_count"), [(1, 1), (3, 1), (1, 3)])
def test_no_node_serves_an_abandoned_set_under_a_number_that_is_used_again(
    site: LocalCluster, tmp_path: Path, abandoned_count: int, later_count: int
) -> None:
    """Only filter-2 keeps the last changes, and a forced recovery gives them up."""
    site.stop()
    shutil.copytree(site.directory / "data", tmp_path / "earlier")
    site.start()
    for host in range(10, 10 + abandoned_count):
        change_rules(site, "add-server", f"198.51.100.{host}", "udp/1")
    recover_from_earlier_disks(site, tmp_path / "earlier", FILTERS[1])
    servers = [f"198.51.100.{host}" for host in range(20, 20 + later_count)]
    for server in servers:
        site.run("rules", "add-server", server, "udp/1")

    site.start_nodes(*FILTERS[1:])
    site.wait_until_ready()
    _, body = site.send_admin_request(FILTERS[1], "GET", "/v1/rules/servers")
    assert [server["address"] for server in json.loads(body)["servers"]] == servers
    wait_until(lambda: [servers[0] in content for content in get_version_contents(site, 2)] == [True], 5)

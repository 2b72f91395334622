"""Pushes and rollbacks of rule sets that were stored without their change log, as commit 1fad856 stores them."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from test_rule_changes import restore_shown_rules
from test_rules import get_server_addresses

HEADER_SIZE = 32
RECORD_HEADER_SIZE = 12
RELEASED_BACKUP_PATH = Path(__file__).parents[1] / "fixtures/commit-1fad856/shown-rules.toml"
SERVERS = ["198.51.100.1", "198.51.100.2", "198.51.100.3"]


@pytest.fixture
def site(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    return create_cluster("--filters", 1).start()


def write_rules(cluster: LocalCluster, version: int, addresses: list[str]) -> Path:
    path = cluster.directory / "pushed.toml"
    servers = "".join(f'[[server]]\naddress = "{address}"\nservices = "udp/1"\n' for address in addresses)
    path.write_text(f'version = {version}\nprotected = [{{ prefix = "198.51.100.0/24" }}]\n{servers}')
    return path


def change_rules(cluster: LocalCluster, *arguments: object) -> None:
    """Returns once the new version is in the history of every node."""
    version = cluster.run_json("rules", *arguments)["version"]
    node_count = len(list(cluster.directory.glob("data/*")))
    wait_until(lambda: len(list(cluster.directory.glob(f"data/*/rules-*[-0]{version}"))) == node_count)


def restart_without_change_logs(cluster: LocalCluster) -> None:
    """Truncates every rule file after its second record; see docs/formats.md."""
    cluster.stop()
    for path in cluster.directory.glob("data/*/rules*"):
        content, size = path.read_bytes(), HEADER_SIZE
        for _ in range(2):
            size += RECORD_HEADER_SIZE + int.from_bytes(content[size + 8 : size + RECORD_HEADER_SIZE], "little")
        path.write_bytes(content[:size])
    cluster.start()


def test_a_push_restores_a_removed_server_only_with_confirmation(site: LocalCluster) -> None:
    change_rules(site, "push", write_rules(site, 2, SERVERS[:2]))
    change_rules(site, "remove-server", SERVERS[1])
    restart_without_change_logs(site)

    error = site.run("rules", "push", write_rules(site, 4, SERVERS), expected_exit_code=1).stderr
    assert f"as they are): {SERVERS[1]}\n" in error
    site.run("rules", "push", write_rules(site, 4, SERVERS[::2]))
    assert get_server_addresses(site) == SERVERS[::2]


def test_a_rollback_crosses_skipped_versions_but_no_missed_one(site: LocalCluster) -> None:
    for server_count, version in enumerate((11, 22, 20270108), 1):
        change_rules(site, "push", write_rules(site, version, SERVERS[:server_count]))
    (missed_path,) = site.directory.glob("data/filter-1/rules-*[-0]22")
    missed_path.unlink()
    restart_without_change_logs(site)

    assert site.send_admin_request("filter-1", "POST", "/v1/rules/rollback")[0] == 404
    assert site.send_admin_request("tracker-1", "POST", "/v1/rules/rollback")[0] == 200
    assert get_server_addresses(site) == SERVERS[:2]


def test_origins_stay_unknown_after_a_restore(site: LocalCluster) -> None:
    change_rules(site, "add-server", SERVERS[0], "udp/1")
    restart_without_change_logs(site)
    restore_shown_rules(site)
    site.run("rules", "push", write_rules(site, 3, []))
    assert get_server_addresses(site) == SERVERS[:1]


def test_origins_stay_unknown_after_a_push_of_the_shown_rules(site: LocalCluster) -> None:
    change_rules(site, "add-server", SERVERS[0], "udp/1")
    restart_without_change_logs(site)
    copy_path = site.directory / "copy.toml"
    copy_path.write_text(site.run("rules", "show").stdout.replace("version = 2", "version = 3"))
    site.run("rules", "push", copy_path)
    site.run("rules", "push", write_rules(site, 4, []))
    assert get_server_addresses(site) == SERVERS[:1]


def write_shown_rules(cluster: LocalCluster, version: int, *show_arguments: object) -> Path:
    path = cluster.directory / "copy.toml"
    shown = cluster.run("rules", "show", *show_arguments).stdout
    path.write_text(re.sub(r"(?m)^version = \d+", f"version = {version}", shown))
    return path


@pytest.mark.parametrize("command", ["rollback", "push"])
def test_an_older_version_undoes_no_unrecorded_edit_after_a_push_of_the_shown_rules(
    site: LocalCluster, command: str
) -> None:
    change_rules(site, "push", write_rules(site, 2, SERVERS[:1]))
    change_rules(site, "add-server", SERVERS[1], "udp/1")
    restart_without_change_logs(site)
    site.run("rules", "push", write_shown_rules(site, 4))
    site.run("rules", command, 2 if command == "rollback" else write_shown_rules(site, 5, 2))
    assert get_server_addresses(site) == SERVERS[:2]


def test_a_copy_with_all_unrecorded_edits_removes_its_servers(site: LocalCluster) -> None:
    change_rules(site, "add-server", SERVERS[0], "udp/1")
    restart_without_change_logs(site)
    site.run("rules", "push", write_shown_rules(site, 3))
    path = write_shown_rules(site, 4)
    path.write_text(path.read_text().replace(SERVERS[0], SERVERS[1]))
    site.run("rules", "push", path)
    assert get_server_addresses(site) == SERVERS[1:2]


def test_an_older_version_restores_a_removed_server_only_with_confirmation(site: LocalCluster) -> None:
    change_rules(site, "push", write_rules(site, 2, SERVERS[:2]))
    change_rules(site, "remove-server", SERVERS[1])
    restart_without_change_logs(site)
    site.run("rules", "push", write_rules(site, 4, SERVERS[:1]))

    for arguments in (("rollback", 2), ("push", write_shown_rules(site, 5, 2))):
        assert f"as they are): {SERVERS[1]}\n" in site.run("rules", *arguments, expected_exit_code=1).stderr
    site.run("rules", "rollback", 2, "--confirm")
    assert get_server_addresses(site) == SERVERS[:2]


@pytest.mark.parametrize("is_released_backup", [True, False])
def test_an_initial_file_has_unknown_origins_only_if_it_is_a_released_backup(
    create_cluster: Callable[..., LocalCluster], is_released_backup: bool
) -> None:
    cluster = create_cluster("--filters", 1)
    initial_path = RELEASED_BACKUP_PATH if is_released_backup else write_rules(cluster, 3, SERVERS)
    (cluster.directory / "rules.toml").write_text(initial_path.read_text())
    cluster.start()
    addresses = get_server_addresses(cluster)
    assert addresses
    tables = initial_path.read_text().split("\n\n")
    path = write_rules(cluster, 4, [])
    used_tables = [table for table in tables if table.startswith(("[limits.large", "[profiles"))]
    path.write_text("\n".join([path.read_text(), *used_tables]))
    cluster.run("rules", "push", path)
    assert get_server_addresses(cluster) == (addresses if is_released_backup else [])


def test_a_removal_before_the_history_is_undone_only_with_confirmation(site: LocalCluster) -> None:
    change_rules(site, "push", write_rules(site, 2, SERVERS[:2]))
    change_rules(site, "remove-server", SERVERS[1])
    for path in site.directory.glob("data/*/rules-*0[12]"):
        path.unlink()
    restart_without_change_logs(site)

    path = write_rules(site, 4, SERVERS[:2])
    assert f"as they are): {SERVERS[1]}\n" in site.run("rules", "push", path, expected_exit_code=1).stderr
    site.run("rules", "push", path, "--confirm")
    assert get_server_addresses(site) == SERVERS[:2]


def test_origins_are_known_in_a_first_set_that_was_pushed(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    (cluster.directory / "rules.toml").write_text("invalid")
    cluster.start_supervisor()
    wait_until(lambda: all(node.get("has_quorum") and node["primary"] for node in cluster.get_nodes().values()))
    cluster.run("rules", "push", write_rules(cluster, 5, SERVERS))
    cluster.wait_until_ready()
    cluster.run("rules", "push", write_rules(cluster, 6, SERVERS[:1]))
    assert get_server_addresses(cluster) == SERVERS[:1]


def test_a_first_set_that_was_pushed_keeps_its_edited_table(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    (cluster.directory / "rules.toml").write_text("invalid")
    cluster.start_supervisor()
    wait_until(lambda: all(node.get("has_quorum") and node["primary"] for node in cluster.get_nodes().values()))
    backup = write_rules(cluster, 5, SERVERS)
    backup.write_text(backup.read_text() + f'\n[edited]\nservers = ["{SERVERS[1]}"]\n')
    cluster.run("rules", "push", backup)
    cluster.wait_until_ready()
    cluster.run("rules", "push", write_rules(cluster, 6, []))
    assert get_server_addresses(cluster) == SERVERS[1:2]


def test_a_copy_with_known_origins_undoes_no_later_unrecorded_edit(site: LocalCluster) -> None:
    change_rules(site, "push", write_rules(site, 2, SERVERS[:2]))
    restart_without_change_logs(site)
    change_rules(site, "push", write_rules(site, 3, SERVERS[:2]))
    copy_path = write_shown_rules(site, 6)
    assert "incomplete" not in copy_path.read_text()
    change_rules(site, "remove-server", SERVERS[1])
    restart_without_change_logs(site)
    site.run("rules", "push", write_rules(site, 5, SERVERS[:1]))

    assert f"as they are): {SERVERS[1]}\n" in site.run("rules", "push", copy_path, expected_exit_code=1).stderr
    assert get_server_addresses(site) == SERVERS[:1]

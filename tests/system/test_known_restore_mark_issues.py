"""Known issues of disks that return after a forced recovery from `rules.toml`. Each test is expected to fail."""

import json
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from local_cluster import LocalCluster
from test_earlier_files import RELEASED_FIXTURE
from test_lost_change_log import change_rules, write_rules
from test_restore import FILTERS, NEW_SERVER, TRACKERS, NodeProcesses, wait_for_rule_version
from test_rules import get_server_addresses


@pytest.fixture
def nodes(create_cluster: Callable[..., LocalCluster]) -> Iterator[NodeProcesses]:
    processes = NodeProcesses(create_cluster("--filters", 2))
    yield processes
    processes.kill_nodes(list(processes.processes))


def test_an_edit_after_a_forced_start_without_the_data_volumes_erases_no_inventory(
    nodes: NodeProcesses, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    site = nodes.site.start()
    site.stop()
    site.start()  # Raises the epoch.
    inventory = {"198.51.100.10", "198.51.100.11"}
    for server in sorted(inventory):
        change_rules(site, "add-server", server, "udp/1")
    site.stop()
    data_directory = site.directory / "data" / TRACKERS[0]
    shutil.copytree(data_directory, tmp_path / "volume")
    nodes.recover_from_empty_disks(TRACKERS + FILTERS[:1])
    site.run("rules", "add-server", NEW_SERVER, "udp/1")

    nodes.kill_nodes(TRACKERS[:1])
    shutil.rmtree(data_directory)
    (tmp_path / "volume").rename(data_directory)
    nodes.start_nodes(TRACKERS[:1] + FILTERS[1:])
    wait_for_rule_version(site, 3)
    addresses = set(get_server_addresses(site))
    reason = "every forced recovery from rules.toml counts as a restore"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))
    assert inventory <= addresses


def test_a_rollback_selects_no_released_set_from_before_a_restore(
    nodes: NodeProcesses, request: pytest.FixtureRequest
) -> None:
    site = nodes.site
    # The fixture has two trackers, version 2 in rules.toml, and versions 1 to 3 in each history.
    shutil.copytree(RELEASED_FIXTURE / "site", site.directory, dirs_exist_ok=True, copy_function=shutil.copyfile)
    nodes.recover_from_empty_disks(TRACKERS[:2] + FILTERS[:1])
    site.run("rules", "push", write_rules(site, 10, [NEW_SERVER]), "--servers", "replace", "--confirm")
    nodes.start_nodes(FILTERS[1:])
    wait_for_rule_version(site, 10)

    status, body = site.send_admin_request(FILTERS[1], "POST", "/v1/rules/rollback?confirm=1")
    assert status in (200, 404), body
    reason = "a set without a change log never counts as abandoned"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))
    assert status == 404 or json.loads(body)["restored_version"] == 2

"""A restore during which one machine is off. It then returns with its old data directory."""

import shutil
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator

import pytest
from local_cluster import SEAWALL, LocalCluster, wait_until
from test_lost_change_log import change_rules, write_rules
from test_rules import get_server_addresses

BACKUP_SERVER, NEW_SERVER, PUSHED_SERVER = "198.51.100.1", "198.51.100.2", "198.51.100.3"


@pytest.fixture
def site(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    return create_cluster("--filters", 2).start()


@pytest.fixture
def start_node(site: LocalCluster) -> Iterator[Callable[[str], None]]:
    processes: list[subprocess.Popen[bytes]] = []

    def start_process(name: str) -> None:
        processes.append(subprocess.Popen([SEAWALL, name.split("-")[0], "--name", name, "--cluster", site.directory]))

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


@pytest.mark.parametrize("returning_name", ["tracker-1", "filter-2"])
def test_a_disk_from_before_a_restore_undoes_no_change(
    site: LocalCluster, start_node: Callable[[str], None], returning_name: str
) -> None:
    names = list(site.get_nodes())
    change_rules(site, "add-server", BACKUP_SERVER, "udp/1")
    (site.directory / "rules.toml").write_text(site.run("rules", "show").stdout)
    site.stop()
    site.start()  # Raises the epoch.
    for host in range(10, 16):
        change_rules(site, "add-server", f"198.51.100.{host}", "udp/1")  # Versions 3 to 8.
    last_change_time = int(time.time())
    site.stop()
    wait_until(lambda: int(time.time()) > last_change_time + 1)  # The wall clock is read in whole seconds.

    for name in names:
        if name != returning_name:
            shutil.rmtree(site.directory / "data" / name)
            start_node(name)
    wait_until(lambda: site.run("cluster", "recover", expected_exit_code=None).returncode == 0)
    wait_until(lambda: sum(node["state"] == "ready" for node in site.get_nodes().values()) == len(names) - 1)
    site.run("rules", "add-server", NEW_SERVER, "udp/1")
    site.run("rules", "push", write_rules(site, 6, [PUSHED_SERVER]))
    start_node(returning_name)
    wait_until(lambda: all((node.get("rule_version") or 0) >= 8 for node in site.get_nodes().values()))
    site.wait_until_ready()
    assert get_server_addresses(site) == [BACKUP_SERVER, NEW_SERVER, PUSHED_SERVER]

    # The returning node's history has other content under versions 3 to 8.
    assert site.send_admin_request(returning_name, "GET", "/v1/rules?version=3")[0] == 404
    assert len(tomllib.loads(site.run("rules", "show", 3).stdout)["server"]) == 2
    assert len(tomllib.loads(site.run("rules", "show", 8).stdout)["server"]) == 7
    assert site.run_json("rules", "rollback")["restored_version"] <= 3
    assert get_server_addresses(site) == [BACKUP_SERVER, NEW_SERVER]

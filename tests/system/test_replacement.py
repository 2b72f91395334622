"""Machines that are replaced while they, or the quorum, are absent."""

import os
import shutil
import signal
from collections.abc import Callable

import pytest
from local_cluster import LocalCluster, pause_process, wait_until
from probe_network import Network

LOST_VOTERS = {"tracker-2": "127.0.3.2", "tracker-3": "127.0.3.3"}
NODE_NAMES = ("tracker-1", *LOST_VOTERS, "filter-1", "filter-2")


def destroy_nodes(site: LocalCluster, *names: str) -> None:
    site.stop_nodes(*names)
    for name in names:
        shutil.rmtree(site.directory / "data" / name)


def wait_for_addresses(site: LocalCluster, expected: dict[str, str]) -> None:
    def list_addresses() -> dict[str, str]:
        nodes = site.run_json("cluster", "list")["nodes"]
        return {node["name"]: node["peer_address"].split(":")[0] for node in nodes}

    wait_until(lambda: expected.items() <= list_addresses().items())


@pytest.fixture
def site(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """No supervisor restarts its nodes."""
    site = create_cluster("--filters", 2)
    site.start_nodes(*NODE_NAMES)
    site.wait_until_ready()
    return site


def test_two_lost_voters_are_replaced_at_new_addresses(site: LocalCluster) -> None:
    network = Network(site)
    network.establish_session(40000)
    destroy_nodes(site, *LOST_VOTERS)
    for name, address in LOST_VOTERS.items():
        site.run("cluster", "replace", name, "--address", address)
    site.start_nodes(*LOST_VOTERS)
    site.wait_until_ready()
    wait_for_addresses(site, LOST_VOTERS)
    network.require_session_everywhere(40000)
    network.establish_session(40001)


def test_a_site_restarts_with_two_new_voter_addresses_in_its_cluster_file(site: LocalCluster) -> None:
    network = Network(site)
    network.establish_session(40000)
    wait_until(lambda: site.get_nodes()["tracker-1"]["session_count"] == 1)
    config_path = site.directory / "cluster.toml"
    config_text = config_path.read_text()
    for node in site.run_json("cluster", "list")["nodes"]:
        if address := LOST_VOTERS.get(node["name"]):
            config_text = config_text.replace(node["peer_address"], node["peer_address"].replace("127.0.0.1", address))
    destroy_nodes(site, *LOST_VOTERS)
    site.stop_nodes(*site.processes, signal_number=signal.SIGINT)
    config_path.write_text(config_text)
    site.start_nodes(*NODE_NAMES)
    site.wait_until_ready()
    wait_for_addresses(site, LOST_VOTERS)
    network.require_session_everywhere(40000)


def test_a_filter_that_is_replaced_while_paused_goes_down(site: LocalCluster) -> None:
    config_path = site.directory / "cluster.toml"
    config_text = config_path.read_text()
    pause_process(site.processes["filter-1"].pid)
    site.run("cluster", "replace", "filter-1", "--address", "127.0.3.4")
    os.kill(site.processes["filter-1"].pid, signal.SIGCONT)
    config_path.write_text(config_text)  # `status` then asks the old process.
    wait_until(lambda: "removed from the cluster" in (site.get_nodes()["filter-1"].get("reason") or ""))
    assert site.get_nodes()["filter-1"]["state"] == "down"

"""Unmodified clients behind a real router. routed_site.py draws the network."""

import os
import re
import signal

import pytest
from applications import Client, start_clients, start_peer, start_servers
from local_cluster import wait_until
from namespace import Process
from routed_site import SERVICES, TCP_SERVER, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite


def require_progress(clients: dict[str, Client]) -> None:
    """Waits until each client has received answers twice more, so that a buffered log does not count."""
    for _ in range(2):
        previous = {name: client.read_progress() for name, client in clients.items() if client.read_progress}
        for name, progress in previous.items():
            client = clients[name]
            wait_until(lambda c=client, p=progress: c.read_progress() > p or not c.process.is_running(), 60)
    assert [name for name, client in clients.items() if not client.process.is_running()] == []


def connect_clients(site: RoutedSite, teeworlds_server: Process) -> dict[str, Client]:
    clients = start_clients(site)
    require_progress(clients)
    wait_until(lambda: "player has entered the game" in teeworlds_server.read_log(), 90)
    return clients


def require_clean_teeworlds_exit(client: Client, server: Process) -> None:
    """The server sees the player quit only if the session still passes; otherwise it logs a timeout."""
    assert "client dropped" not in server.read_log()
    assert server.read_log().count("player has entered the game") == 1
    client.process.stop()
    assert wait_until(lambda: re.search(r"client dropped.*reason='(.*)'", server.read_log()))[1] == ""


def get_proofs_by_client(site: RoutedSite, clients: dict[str, Client]) -> dict[str, set[str]]:
    proofs = site.get_proofs()
    return {
        name: {proof for (_, server), proof in proofs.items() if server == client.server}
        for name, client in clients.items()
    }


def start_flood(site: RoutedSite) -> Process:
    host, tunnel_address = (site.internet, "") if site.is_routed else (site.router, TUNNEL_ADDRESSES["filter"])
    flood = start_peer(host, "flood", "send_flood", tunnel_address, TCP_SERVER, UDP_SERVER)
    site.wait_until_every_filter_drops("invalid_first_packet")
    return flood


@pytest.mark.parametrize("site", [None, "frr"], ids=["bird-vxlan", "frr-routed"], indirect=True)
def test_clients_join_during_a_flood_and_survive_a_crash_and_an_upgrade(site: RoutedSite) -> None:
    teeworlds_server = start_servers(site)
    site.deploy_seawall("enforce")
    start_peer(site.internet, "probe", "probe_closed_ports", UDP_SERVER)
    site.wait_until_every_filter_drops("closed_port")
    flood = start_flood(site)
    clients = connect_clients(site, teeworlds_server)
    assert get_proofs_by_client(site, clients) == {name: {"weak" if name == "enet" else "strong"} for name in clients}
    proofs = site.get_proofs()
    trackers = (node for node in site.get_nodes().values() if node["role"] == "tracker")
    assert all(min(node["counters"]["mirror_packets"].values()) > 100 for node in trackers)

    site.push_rules("enforce", [])  # Now only sessions pass, so admission cannot hide a lost one.
    for name in ("filter-1", "filter-2", "filter-3"):  # One of them carries each client.
        pid = site.get_nodes()[name]["pid"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda name=name, pid=pid: site.get_nodes()[name]["pid"] not in (pid, None))
        site.run_seawall("status", "--wait", 60)
        site.wait_until_routed()
    require_progress(clients)

    old_nodes = site.get_nodes()
    site.upgrade_nodes()
    assert all(node["pid"] != old_nodes[name]["pid"] for name, node in site.get_nodes().items())
    site.wait_until_routed()
    require_progress(clients)
    assert flood.is_running()
    assert site.get_proofs() == proofs
    require_clean_teeworlds_exit(clients["teeworlds"], teeworlds_server)

    # The control: a new client is refused now, and gets through once the router bypasses the filters.
    late_client = start_peer(site.internet, "late-client", "connect_tcp", TCP_SERVER)
    require_progress({"tcp": clients["tcp"], "turn": clients["turn"]})
    assert late_client.read_log() == ""
    site.run_tunnels("restore")
    wait_until(lambda: late_client.read_log().startswith("0\n"))


def test_clients_from_before_the_deployment_survive_observe_and_enforce(site: RoutedSite) -> None:
    teeworlds_server = start_servers(site)
    clients = connect_clients(site, teeworlds_server)

    site.deploy_seawall("observe")
    expected = {name: {"strong" if name.startswith("tcp") else "mature"} for name in clients}
    wait_until(lambda: get_proofs_by_client(site, clients) == expected)
    site.run_seawall("coverage")

    site.push_rules("enforce", SERVICES)
    start_flood(site)
    site.push_rules("enforce", [])
    require_progress(clients)
    require_clean_teeworlds_exit(clients["teeworlds"], teeworlds_server)

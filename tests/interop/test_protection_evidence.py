"""`seawall status` compares the mirror with the filters' traffic. routed_site.py draws the network."""

import json
import select
import socket
import subprocess
import time

import pytest
from local_cluster import SEAWALL, wait_until
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, ROUTER_FILES, UDP_SERVER, RoutedSite
from router_setup import LINK_ADDRESS, add_link, bind_socket

PREFIX = "198.51.100.0/24"


class Players:
    """Clients of one echo server."""

    def __init__(self, client_host: Namespace, client_address: str, server: socket.socket, client_count: int) -> None:
        self.clients = [bind_socket(client_host, client_address) for _ in range(client_count)]
        self.server = server
        self.sequence = 0

    def exchange_packets(self) -> None:
        for _ in range(20):
            self.sequence += 1
            for client in self.clients:
                client.sendto(b"\x0f\xffconnect" + self.sequence.to_bytes(4), self.server.getsockname())
            time.sleep(0.005)
            while select.select([self.server], [], [], 0)[0]:
                self.server.sendto(*self.server.recvfrom(100))


@pytest.fixture(params=["whole", "thin"])
def client_count(site: RoutedSite, request: pytest.FixtureRequest) -> int:
    """Deploys the site with each kind of mirror. A thinned one needs more packets for a finding."""
    site.deploy_seawall("enforce")
    if request.param == "whole":
        site.router.run_command(SEAWALL, "mirror", "whole")
    return 5 if request.param == "whole" else 15


def play_and_read_status(site: RoutedSite, *groups: Players) -> dict:
    for players in groups:
        players.exchange_packets()
    command = site.router.wrap_command(SEAWALL, "status", "--json", "--cluster", site.cluster_directory)
    return json.loads(
        subprocess.run(command, stdout=subprocess.PIPE, timeout=60).stdout
    )  # Exits with 1 unless all are ready.


def test_status_is_silent_on_a_healthy_site_and_reports_an_ended_diversion(site: RoutedSite, client_count: int) -> None:
    players = Players(site.internet, CLIENT_ADDRESSES[0], bind_socket(site.servers, UDP_SERVER, 7001), client_count)
    scanner = bind_socket(site.internet, CLIENT_ADDRESSES[0])

    def has_compared_healthy_site() -> bool:
        for host in range(100, 200):  # The filters forward these, but no server link carries them.
            scanner.sendto(b"\x0f\xffconnect", (f"198.51.100.{host}", 7001))
        status = play_and_read_status(site, players)
        assert PREFIX not in json.dumps(status["protection"])
        return all(node["prefix_traffic"] for node in status["nodes"])

    wait_until(has_compared_healthy_site)
    site.router.run_command(ROUTER_FILES / "tunnels", "restore")
    wait_until(lambda: play_and_read_status(site, players)["protection"]["level"] == "unprotected")
    assert f"{PREFIX} bypassed the filters" in site.run_seawall("status")


def test_status_reports_an_unlisted_uplink_although_a_filter_is_unreachable(
    site: RoutedSite, client_count: int
) -> None:
    site.hosts["filter-3"].run_script("ip link set eth0 down")
    server, transit = bind_socket(site.servers, UDP_SERVER, 7001), add_link(site, "transit")
    unfiltered = Players(transit, LINK_ADDRESS, server, client_count)
    groups = [Players(site.internet, CLIENT_ADDRESSES[0], server, client_count), unfiltered, unfiltered, unfiltered]
    wait_until(lambda: f"{PREFIX} bypassed the filters" in play_and_read_status(site, *groups)["protection"]["summary"])
    assert play_and_read_status(site)["protection"]["level"] == "partial"


def test_status_reports_an_unmirrored_server_link(site: RoutedSite, client_count: int) -> None:
    rack, address = add_link(site, "rack"), "198.51.100.77"
    rack.run_script(f"ip address add {address} dev lo")
    site.router.run_script(f"ip route add {address} via {LINK_ADDRESS}")
    mirrored, unmirrored = (
        Players(site.internet, CLIENT_ADDRESSES[0], server, client_count)
        for server in (bind_socket(site.servers, UDP_SERVER, 7001), bind_socket(rack, address, 7001))
    )
    groups, text = [mirrored, unmirrored, unmirrored, unmirrored], f"{PREFIX} were forwarded but not mirrored"
    wait_until(lambda: text in play_and_read_status(site, *groups)["protection"]["summary"])

"""Where the filters' output goes on a site with two routers. routed_site.py draws the network of each."""

import select
import socket
import time
from collections.abc import Callable

import pytest
from linked_cluster import open_socket
from local_cluster import wait_until
from namespace import Namespace
from routed_site import IPV6_SERVER, ROUTER_FILES, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite
from routing_daemons import start_bird

FILTER_NAMES = ("filter-1", "filter-2", "filter-3")


def deploy_two_routers(
    site: RoutedSite,
    uses_first_router: bool = False,
    second_router_script: str = "",
    server_address: str = UDP_SERVER,
) -> Callable[[], bool]:
    """Returns a function that sends a packet by the second router, and tells whether it arrives.

    Each router has its own servers. The receiver is behind the second router's next hop: the first router if
    `uses_first_router`, or else the second itself, as `seawall init` declares by default.
    """
    site.deploy_seawall("enforce", "--router=192.0.2.2" + ("=192.0.2.1:4789" if uses_first_router else ""))
    directory = site.directory / "second-router"
    directory.mkdir()
    site.run_seawall("router-config", directory, "--format=bird", "--router=192.0.2.2")
    second = RoutedSite(directory, site.cleanup)
    site.router.connect_peer("second", second.router, [], mtu=1600)
    second.router.run_script("ip address flush dev scrub; ip address add 192.0.2.2/24 dev scrub")
    second.router.run_script("ip link set eth0 master scrub")
    site.router.run_script("ip link set second master scrub")
    second.router.run_script(second_router_script)
    for verb in ("create", "divert"):
        second.router.run_command("bash", directory / "tunnels", verb)
    start_bird(second.router, directory / "bird.conf")
    second.wait_until_routed()
    return open_path(second.internet, site.servers if uses_first_router else second.servers, server_address)


def open_path(internet: Namespace, servers: Namespace, server_address: str = UDP_SERVER) -> Callable[[], bool]:
    """Returns a function that sends a packet from `internet`, and tells whether it arrives at `servers`."""
    family = socket.AF_INET6 if ":" in server_address else socket.AF_INET
    client, server = (open_socket(host, family, socket.SOCK_DGRAM) for host in (internet, servers))
    server.bind((server_address, 7001))

    def is_delivered() -> bool:
        while select.select([server], [], [], 0)[0]:
            server.recv(100)
        client.sendto(b"\x0f\xffconnect", server.getsockname())
        return bool(select.select([server], [], [], 0.1)[0])

    return is_delivered


def stop_first_bird(site: RoutedSite) -> None:
    """Returns when each filter has lost its BFD sessions with the first router."""
    site.router.run_command("birdc", "-s", site.directory / "bird.socket", "down")
    wait_until(lambda: all(site.get_nodes()[name]["connected_router_count"] == 1 for name in FILTER_NAMES))


def assert_delivery_continues(is_delivered: Callable[[], bool]) -> None:
    for _ in range(20):
        time.sleep(0.05)
        wait_until(is_delivered, timeout_seconds=2)


def test_each_router_receives_its_own_traffic(site: RoutedSite) -> None:
    paths = [deploy_two_routers(site), open_path(site.internet, site.servers)]
    for is_delivered in paths * 10:
        wait_until(is_delivered, timeout_seconds=2)


def test_the_next_hop_router_receives_the_traffic_of_the_other_router(site: RoutedSite) -> None:
    """The other router may have no path to the servers, or no mirror."""
    wait_until(deploy_two_routers(site, uses_first_router=True))


@pytest.mark.parametrize(
    "fault_command",
    [
        "ip address flush dev scrub",  # Its bridge remains the nodes' switch.
        "ip link set filters down",
        "ip link set servers down",
        "ip route del 198.51.100.0/24",
        "birdc -s {directory}/bird.socket down",
    ],
    ids=["address", "tunnel", "link", "route", "bird"],
)
def test_the_other_router_keeps_its_traffic_when_the_next_hop_router_cannot_forward(
    site: RoutedSite, fault_command: str
) -> None:
    is_delivered = deploy_two_routers(site)
    site.router.run_script(fault_command.format(directory=site.directory))
    assert_delivery_continues(is_delivered)


@pytest.mark.parametrize("server_address", [UDP_SERVER, IPV6_SERVER])
def test_the_other_router_keeps_its_traffic_while_the_next_hop_router_has_no_carrier(
    site: RoutedSite, server_address: str
) -> None:
    is_delivered = deploy_two_routers(site, server_address=server_address)
    site.servers.run_script("ip link set eth0 down")
    wait_until(is_delivered, timeout_seconds=2)


def test_filters_that_restart_leave_a_next_hop_router_that_cannot_forward(site: RoutedSite) -> None:
    is_delivered = deploy_two_routers(site)
    site.router.run_script("ip link set servers down")
    site.upgrade_nodes()
    wait_until(is_delivered, timeout_seconds=2)


@pytest.mark.parametrize(
    "second_router_script",
    ["ip link set servers down", "ip link set servers down; ip route add default via 203.0.113.7", ""],
    ids=["no_route", "default_route", "other_servers"],
)
def test_a_next_hop_without_bird_keeps_the_traffic(site: RoutedSite, second_router_script: str) -> None:
    is_delivered = deploy_two_routers(site, uses_first_router=True, second_router_script=second_router_script)
    for host in site.hosts.values():  # No packet from a protected address reaches a node.
        host.run_script("sysctl -q net.ipv4.conf.all.rp_filter=2")
    wait_until(is_delivered)
    stop_first_bird(site)
    assert_delivery_continues(is_delivered)


def test_filters_withdraw_only_from_a_router_whose_next_hop_they_cannot_send_to(site: RoutedSite) -> None:
    is_second_delivered, is_first_delivered = deploy_two_routers(site), open_path(site.internet, site.servers)

    def change_policy_rule(verb: str, router: str) -> None:  # BFD passes, so only refused sends show the fault.
        site.hosts["filter-1"].run_script(f"ip rule {verb} to {router} dport 4789 unreachable")

    def send_and_get_status() -> tuple[str, int]:
        # Each datagram has a new source port, and so a random filter.
        site.internet.run_script(f"for _ in {{1..20}}; do printf '\\x0f\\xffconnect' >/dev/udp/{UDP_SERVER}/7001; done")
        node = site.get_nodes()["filter-1"]
        return node["state"], node["connected_router_count"]

    change_policy_rule("add", "192.0.2.1")
    wait_until(lambda: send_and_get_status() == ("ready", 1))
    wait_until(lambda: site.get_next_hops("filter") == {"192.0.2.22", "192.0.2.23"})
    for is_delivered in (is_first_delivered, is_second_delivered):
        wait_until(is_delivered, timeout_seconds=2)
    change_policy_rule("add", "192.0.2.2")
    wait_until(lambda: site.get_nodes()["filter-1"]["has_output_failure"])
    change_policy_rule("del", "192.0.2.1")
    site.wait_until_routed()


@pytest.mark.parametrize("rp_filter", [1, 2])
def test_a_router_without_bird_accepts_filter_output_and_sends_filters_nothing(
    site: RoutedSite, rp_filter: int
) -> None:
    """It may hold a floating `next_hop`."""
    tunnel_address = TUNNEL_ADDRESSES["filter"]
    host = Namespace(site.directory, site.cleanup)
    site.router.connect_peer("filter-1", host, ["192.0.2.21/24", f"{tunnel_address}/32"])
    site.router.run_script(f"ip link set filter-1 master scrub; sysctl -q net.ipv4.conf.all.rp_filter={rp_filter}")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    filter_socket, router_socket = (
        open_socket(owner, socket.AF_INET, socket.SOCK_DGRAM) for owner in (host, site.router)
    )
    filter_socket.bind((tunnel_address, 4789))
    router_socket.bind(("192.0.2.1", 9))

    def is_output_received() -> bool:
        filter_socket.sendto(b"output", router_socket.getsockname())
        return bool(select.select([router_socket], [], [], 0.1)[0])

    wait_until(is_output_received)
    router_socket.sendto(b"through the tunnel", ("169.254.0.2", 9))
    assert not select.select([filter_socket], [], [], 0.2)[0]

    def is_tunnel_packet_received() -> bool:
        router_socket.sendto(b"through the tunnel", ("169.254.0.2", 9))
        return bool(select.select([filter_socket], [], [], 0.1)[0])

    site.router.run_script("nft flush chain inet seawall output")
    wait_until(is_tunnel_packet_received)

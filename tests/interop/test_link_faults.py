"""Faults of a node's network settings and of a router, behind BIRD. routed_site.py draws the network."""

import re
import select
import socket
import time
from collections.abc import Callable

import pytest
from linked_cluster import open_socket
from local_cluster import wait_until
from namespace import Namespace
from routed_site import IPV6_SERVER, ROUTER_FILES, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite

OTHER_NODES = {"filter": {"192.0.2.22", "192.0.2.23"}, "tracker": {"192.0.2.12", "192.0.2.13"}}
BFD_IGNORES_FORWARDING = pytest.mark.xfail(raises=AssertionError, strict=True, reason="BFD does not test forwarding")


def test_a_node_is_withdrawn_while_it_lacks_its_tunnel_address(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    for role, address in TUNNEL_ADDRESSES.items():
        site.hosts[f"{role}-1"].run_script(f"ip address del {address}/32 dev lo")
        wait_until(lambda role=role: site.get_next_hops(role) == OTHER_NODES[role])
        site.hosts[f"{role}-1"].run_script(f"ip address add {address}/32 dev lo")
        site.wait_until_routed()


def test_a_node_is_withdrawn_while_its_mtu_is_below_that_of_the_others(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    for role in TUNNEL_ADDRESSES:
        site.hosts[f"{role}-1"].run_script("ip link set eth0 mtu 1500")
        wait_until(lambda role=role: site.get_next_hops(role) == OTHER_NODES[role])
    for host in site.hosts.values():
        host.run_script("ip link set eth0 mtu 1500")
    site.wait_until_routed()


def deploy_two_routers(
    site: RoutedSite,
    *init_arguments: str,
    uses_next_hop_servers: bool = False,
    second_router_script: str = "",
    server_address: str = UDP_SERVER,
    verifies_probes: bool = True,
) -> Callable[[], bool]:
    """Returns a function that sends a packet by the router that is not `next_hop`, and tells whether it arrives.

    Each router has its own servers. The receiver is behind the sending router, unless `uses_next_hop_servers`.
    Without `verifies_probes`, both routers return probes by any route, as with the files of release 0.1.0.
    """
    site.deploy_seawall("enforce", "--router=192.0.2.2", *init_arguments)
    directory = site.directory / "second-router"
    directory.mkdir()
    for name in ("bird.conf", "tunnels"):
        (directory / name).write_text(re.sub(r"192\.0\.2\.1\b", "192.0.2.2", (ROUTER_FILES / name).read_text()))
    second = RoutedSite(directory, site.cleanup)
    site.router.connect_peer("second", second.router, [], mtu=1600)
    second.router.run_script("ip address flush dev scrub; ip address add 192.0.2.2/24 dev scrub")
    second.router.run_script("ip link set eth0 master scrub")
    site.router.run_script("ip link set second master scrub")
    second.router.run_script(second_router_script)
    for verb in ("create", "divert"):
        second.router.run_command("bash", directory / "tunnels", verb)
    if not verifies_probes:
        for router in (site.router, second.router):
            router.run_script("nft flush chain inet seawall probe")
    second.router.start_process("bird", "nice", "-n", -15, "bird", "-f", "-c", "bird.conf", "-s", "bird.socket")
    second.wait_until_routed()
    servers = site.servers if uses_next_hop_servers else second.servers
    family = socket.AF_INET6 if ":" in server_address else socket.AF_INET
    client, server = (open_socket(host, family, socket.SOCK_DGRAM) for host in (second.internet, servers))
    server.bind((server_address, 7001))

    def is_delivered() -> bool:
        while select.select([server], [], [], 0)[0]:
            server.recv(100)
        client.sendto(b"\x0f\xffconnect", server.getsockname())
        return bool(select.select([server], [], [], 0.1)[0])

    return is_delivered


def test_the_next_hop_router_receives_the_traffic_of_the_other_router(site: RoutedSite) -> None:
    """The other router may have no path to the servers, or no mirror."""
    wait_until(deploy_two_routers(site, uses_next_hop_servers=True))


def test_the_other_router_keeps_its_traffic_when_the_next_hop_router_fails(site: RoutedSite) -> None:
    is_delivered = deploy_two_routers(site)
    site.router.run_script("ip address flush dev scrub")  # Its bridge remains the nodes' switch.
    wait_until(is_delivered)


def stop_next_hop_bird(site: RoutedSite) -> None:
    """Returns when each filter has told the `next_hop` router that both of its BFD sessions are down."""
    site.router.run_command("birdc", "-s", site.directory / "bird.socket", "down")
    receiver = open_socket(site.router, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    addresses = {f"192.0.2.{host}" for host in (21, 22, 23, 121, 122, 123)}

    def are_sessions_down() -> bool:
        while select.select([receiver], [], [], 0)[0]:
            packet, source = receiver.recvfrom(100)
            if int.from_bytes(packet[22:24]) == 3784 and packet[29] >> 6 == 1:  # The state Down.
                addresses.discard(source[0])
        return not addresses

    wait_until(are_sessions_down)


@pytest.mark.parametrize("route_command", ["", "ip route add default via 203.0.113.7"], ids=["no_route", "default"])
def test_a_next_hop_without_bird_keeps_the_traffic_if_only_it_reaches_the_servers(
    site: RoutedSite, route_command: str
) -> None:
    is_delivered = deploy_two_routers(
        site, uses_next_hop_servers=True, second_router_script=f"ip link set servers down; {route_command}"
    )
    for host in site.hosts.values():  # An inherited rp_filter needs a route to the source of the probes.
        host.run_script("ip route add default via 192.0.2.1")
    stop_next_hop_bird(site)
    wait_until(is_delivered)


def test_probes_to_a_dead_router_block_none_to_the_next_hop(site: RoutedSite) -> None:
    is_delivered = deploy_two_routers(
        site, "--router=192.0.2.3", uses_next_hop_servers=True, second_router_script="ip link set servers down"
    )
    for index in (1, 2, 3):  # The probes to 192.0.2.3 stay in the queue of its unresolved neighbour entry.
        site.hosts[f"filter-{index}"].run_script("""
            ip route add default via 192.0.2.1
            sysctl -q net.ipv4.neigh.eth0.{mcast_solicit=1000,unres_qlen_bytes=1000000}""")

    def is_send_buffer_full(index: int) -> bool:
        return "SndbufErrors" in site.hosts[f"filter-{index}"].run_command("nstat", "-as", "UdpSndbufErrors")

    wait_until(lambda: all(map(is_send_buffer_full, (1, 2, 3))))
    stop_next_hop_bird(site)
    wait_until(is_delivered)


def assert_delivery_continues(is_delivered: Callable[[], bool]) -> None:
    for _ in range(20):  # Spans the timeout of the last probe that returned.
        time.sleep(0.05)
        wait_until(is_delivered, timeout_seconds=2)


@pytest.mark.parametrize("verifies_probes", [True, False], ids=["verified", "unverified"])
@pytest.mark.parametrize(
    "host_command",
    ["sysctl -q net.ipv4.conf.all.rp_filter=2", "ip route add default via 192.0.2.1"],
    ids=["no_route_to_the_prefix", "default"],
)
def test_a_next_hop_without_bird_keeps_the_traffic_beside_a_router_with_only_a_default_route(
    site: RoutedSite, host_command: str, verifies_probes: bool, request: pytest.FixtureRequest
) -> None:
    is_delivered = deploy_two_routers(
        site,
        uses_next_hop_servers=True,
        second_router_script="ip link set servers down; ip route add default via 203.0.113.7",
        verifies_probes=verifies_probes,
    )
    for host in site.hosts.values():
        host.run_script(host_command)
    wait_until(is_delivered)
    stop_next_hop_bird(site)
    if "rp_filter" in host_command or not verifies_probes:
        request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=False, reason="equal probe results"))
    assert_delivery_continues(is_delivered)


@pytest.mark.parametrize(
    "host_command",
    [
        "sysctl -q net.ipv4.conf.all.rp_filter=2",  # The nodes have no route to the source of the probes.
        "nft 'table ip firewall { chain input { type filter hook input priority 0; udp length 16 drop; }; }'",
    ],
    ids=["rp_filter", "firewall"],
)
def test_a_next_hop_without_bird_keeps_the_traffic_if_no_probe_returns(
    site: RoutedSite, host_command: str, request: pytest.FixtureRequest
) -> None:
    is_delivered = deploy_two_routers(site, uses_next_hop_servers=True, second_router_script="ip link set servers down")
    for host in site.hosts.values():
        host.run_script(host_command)
    wait_until(is_delivered)
    stop_next_hop_bird(site)
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=False, reason="without probes, BFD decides"))
    assert_delivery_continues(is_delivered)


@pytest.mark.parametrize("fault_command", ["", "ip link set filters down", "ip link set servers down"])
def test_stopping_bird_on_the_next_hop_moves_the_traffic_to_an_equal_router(
    site: RoutedSite, fault_command: str
) -> None:
    is_delivered = deploy_two_routers(site)
    site.router.run_script(fault_command)
    stop_next_hop_bird(site)
    wait_until(is_delivered)


def test_stopping_bird_on_the_next_hop_moves_the_traffic_without_an_ipv4_prefix(
    site: RoutedSite, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("routed_site.PROTECTED_PREFIXES", ("2001:db8:5ea::/48",))
    is_delivered = deploy_two_routers(site, server_address=IPV6_SERVER)
    stop_next_hop_bird(site)
    assert_delivery_continues(is_delivered)


def test_a_route_for_the_source_of_the_probes_moves_no_traffic(site: RoutedSite) -> None:
    is_delivered = deploy_two_routers(site, uses_next_hop_servers=True)
    wait_until(is_delivered)
    site.router.run_script("ip route add blackhole 198.51.100.170")
    assert_delivery_continues(is_delivered)


def test_filters_that_cannot_send_to_the_next_hop_router_use_the_other(site: RoutedSite) -> None:
    is_delivered = deploy_two_routers(site)
    for index in (1, 2, 3):  # BFD still passes, so only the refused sends show the fault.
        site.hosts[f"filter-{index}"].run_script("ip rule add to 192.0.2.1 dport 4789 unreachable")
    wait_until(is_delivered)


def test_filters_that_cannot_send_to_any_router_return_with_the_next_hop_router(site: RoutedSite) -> None:
    is_delivered = deploy_two_routers(site)

    def change_policy_rules(verb: str, selector: str) -> None:
        for index in (1, 2, 3):
            site.hosts[f"filter-{index}"].run_script(f"ip rule {verb} {selector} unreachable")

    def has_output_failure() -> bool:
        is_delivered()  # Only a refused packet starts the probes.
        return any(node.get("has_output_failure") for node in site.get_nodes().values())

    change_policy_rules("add", "to 192.0.2.1 ipproto 17")  # All UDP, including BFD.
    wait_until(lambda: not site.get_next_hops("filter"))
    wait_until(is_delivered)
    change_policy_rules("add", "to 192.0.2.2 dport 4789")  # BFD passes, so packets arrive until the filter withdraws.
    wait_until(has_output_failure)
    change_policy_rules("del", "to 192.0.2.1 ipproto 17")
    site.wait_until_routed()


@pytest.mark.parametrize(
    "fault_command",
    ["ip link set filters down", "ip link set servers down", "ip route del 198.51.100.0/24"],
    ids=["tunnel", "link", "route"],
)
def test_the_other_router_keeps_its_traffic_when_the_next_hop_router_cannot_forward(
    site: RoutedSite, fault_command: str, request: pytest.FixtureRequest
) -> None:
    is_delivered = deploy_two_routers(site)
    site.router.run_script(fault_command)
    request.applymarker(BFD_IGNORES_FORWARDING)
    wait_until(is_delivered, timeout_seconds=2)


@pytest.mark.parametrize("server_address", [UDP_SERVER, IPV6_SERVER])
def test_the_other_router_keeps_its_traffic_while_the_next_hop_router_has_no_carrier(
    site: RoutedSite, server_address: str, request: pytest.FixtureRequest
) -> None:
    is_delivered = deploy_two_routers(site, server_address=server_address)
    site.servers.run_script("ip link set eth0 down")
    request.applymarker(BFD_IGNORES_FORWARDING)
    wait_until(is_delivered, timeout_seconds=2)
    site.servers.run_script("ip link set eth0 up")
    wait_until(lambda: not any(is_delivered() for _ in range(3)))  # The servers of `next_hop` get the packets again.


def test_filters_that_restart_leave_a_next_hop_router_that_cannot_forward(
    site: RoutedSite, request: pytest.FixtureRequest
) -> None:
    is_delivered = deploy_two_routers(site)
    site.router.run_script("ip link set servers down")
    site.upgrade_nodes()
    request.applymarker(BFD_IGNORES_FORWARDING)
    wait_until(is_delivered, timeout_seconds=2)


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

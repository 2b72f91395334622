"""How the router forwards a filter's output, also while a link is down. routed_site.py draws the network."""

import select
import socket
import struct

import pytest
from linked_cluster import open_socket
from local_cluster import wait_until
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, TCP_SERVER, UDP_SERVER, RoutedSite
from router_setup import NODE_ADDRESS, TIMEOUT_SECONDS, bind_socket, create_node, find_route, open_filter_output


def test_an_icmpv6_error_for_a_filtered_packet_has_a_public_source(site: RoutedSite) -> None:
    node = create_node(site)
    site.start_routing_daemon()
    site.router.run_script(f"ip route add {IPV6_SERVER} dev servers mtu lock 1280")
    node.run_script("ip link add tunnel up type vxlan id 1 remote 192.0.2.1 dstport 4789")
    receiver = open_socket(site.internet, socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    receiver.settimeout(30)
    addresses = (socket.inet_pton(socket.AF_INET6, address) for address in (CLIENT_ADDRESSES[1], IPV6_SERVER))
    packet = struct.pack("!IHBB16s16s1300x", 6 << 28, 1300, socket.IPPROTO_UDP, 64, *addresses)
    tunnel = open_socket(node, socket.AF_PACKET, socket.SOCK_DGRAM)
    tunnel.sendto(packet, ("tunnel", 0x86DD, 0, 0, bytes.fromhex("020000000001")))
    while True:
        message, source = receiver.recvfrom(2000)
        if message[0] == 2:  # Packet Too Big.
            break
    assert source[0] == "2001:db8:c::1"


def test_an_icmp_error_for_a_filtered_packet_has_a_public_source(site: RoutedSite) -> None:
    site.router.run_script(f"""
        sysctl -q net.ipv4.icmp_errors_use_inbound_ifaddr=1
        ip route add {UDP_SERVER} dev servers mtu lock 1400""")
    site.deploy_seawall("observe")
    receiver = open_socket(site.internet, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    receiver.settimeout(TIMEOUT_SECONDS)
    site.internet.run_script("sysctl -q net.ipv4.conf.{all,eth0}.rp_filter=0")
    bind_socket(site.internet, CLIENT_ADDRESSES[0]).sendto(bytes(1450), (UDP_SERVER, 7001))
    message, source = receiver.recvfrom(2000)
    assert (source[0], message[20], message[21]) == ("203.0.113.1", 3, 4)  # Fragmentation Needed.


def remove_server_carrier(site: RoutedSite) -> None:
    """Returns when the kernel has marked the routes of the servers' link."""
    site.servers.run_script("ip link set eth0 down")

    def are_routes_marked() -> bool:
        routes = site.router.run_command("ip", "-4", "route", "show", "table", "all", "type", "broadcast").splitlines()
        return all("linkdown" in route for route in routes if "dev server" in route)

    wait_until(are_routes_marked)


@pytest.mark.parametrize("route", ["default", "198.51.0.0/16"])
@pytest.mark.parametrize("link", ["uplink", "node_link", "second_uplink"])
def test_no_covering_route_loops_packets_without_carrier(site: RoutedSite, link: str, route: str) -> None:
    """The gateway routes the servers' prefix back."""
    node, upstream = create_node(site), Namespace(site.directory, site.cleanup)
    site.router.connect_peer("second_uplink", upstream, ["100.64.0.2/24"])
    upstream.run_script("ip route add default via 100.64.0.1")
    gateway, address = {
        "uplink": (site.internet, CLIENT_ADDRESSES[0]),
        "node_link": (node, NODE_ADDRESS),
        "second_uplink": (upstream, "100.64.0.2"),
    }[link]
    gateway.run_script("sysctl -q net.ipv4.ip_forward=1")
    site.router.run_script(f"ip address add 100.64.0.1/24 dev second_uplink; ip route add {route} via {address}")
    send_output, server = open_filter_output(node), bind_socket(site.servers, UDP_SERVER)
    capture = open_socket(gateway, socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.bind(("eth0", 0x0800))
    remove_server_carrier(site)
    send_output("203.0.113.99", server, b"filtered")
    while select.select([capture], [], [], 0.2)[0]:
        assert capture.recv(2000)[28:] != b"filtered"


@pytest.mark.parametrize(
    "route_command",
    [
        "ip rule add priority 2000 iif filters lookup 50",
        "ip rule add priority 2000 ipproto 17 dport 7001 lookup 50",
        f"ip route add {UDP_SERVER} nexthop via {TCP_SERVER} dev servers nexthop via {CLIENT_ADDRESSES[0]} dev uplink",
    ],
    ids=["iif", "dport", "ecmp"],
)
def test_filter_output_follows_a_server_route_over_the_uplink(site: RoutedSite, route_command: str) -> None:
    send_output = open_filter_output(create_node(site))
    site.internet.run_script(f"ip address add {UDP_SERVER} dev lo")
    site.router.run_script(f"ip route add {UDP_SERVER} via {CLIENT_ADDRESSES[0]} table 50; {route_command}")
    servers = [bind_socket(host, UDP_SERVER, 7001) for host in (site.servers, site.internet)]
    for index in range(100, 150):  # Each source selects a path of the ECMP route.
        send_output(f"203.0.113.{index}", servers[0], b"filtered")
        (receiver,) = select.select(servers, [], [], 5)[0]
        assert receiver.recv(100) == b"filtered"


@pytest.mark.parametrize("is_declared", [False, True])
def test_a_backup_route_replaces_a_link_without_carrier_only_by_the_sysctl(site: RoutedSite, is_declared: bool) -> None:
    """The router cannot tell a backup route from a covering one that loops, so the operator decides."""
    node = create_node(site)
    site.router.run_script(f"""
        sysctl -q net.ipv{{4,6}}.conf.servers.ignore_routes_with_linkdown={int(is_declared)}
        ip route add default via {NODE_ADDRESS}
        ip address add fd00::1/64 dev scrub nodad; ip route add 2001:db8:5ea::/48 via fd00::2 metric 2000""")
    node.run_script(f"ip address add {UDP_SERVER} dev lo")
    send_output, backup_server = open_filter_output(node), bind_socket(node, UDP_SERVER)
    remove_server_carrier(site)
    send_output("203.0.113.99", backup_server, b"filtered")
    assert bool(select.select([backup_server], [], [], TIMEOUT_SECONDS if is_declared else 0.2)[0]) == is_declared
    assert ("dev scrub" if is_declared else "dev servers") in find_route(site, IPV6_SERVER)


def test_a_backup_route_needs_no_route_to_the_client(site: RoutedSite) -> None:
    host = create_node(site)
    host.run_script(f"ip address add {UDP_SERVER} dev lo")
    site.router.run_script(f"ip link set uplink down; ip route add {UDP_SERVER} via {NODE_ADDRESS}")
    server = bind_socket(host, UDP_SERVER)
    open_filter_output(host)(CLIENT_ADDRESSES[0], server, b"filtered")
    assert select.select([server], [], [], 1)[0]


@pytest.mark.parametrize(
    "router_command",
    [
        "ip link set uplink down",
        "ip link set uplink down; ip route add unreachable default; sysctl -q net.ipv4.conf.all.rp_filter=1",
        "sysctl -q net.ipv4.ip_forward=0 net.ipv4.conf.{uplink,servers,scrub}.forwarding=1",
    ],
    ids=["no_uplink", "no_uplink_strict", "forwarding_per_interface"],
)
def test_filter_output_reaches_the_servers(site: RoutedSite, router_command: str) -> None:
    site.router.run_script(router_command)
    send_output, server = open_filter_output(create_node(site)), bind_socket(site.servers, UDP_SERVER)
    send_output(CLIENT_ADDRESSES[0], server, b"filtered")
    assert server.recv(100) == b"filtered"

"""How deploy/router forwards a filter's output while a link is down. routed_site.py draws the network."""

import select
import socket
from collections.abc import Callable

import pytest
from filter_router import build_udp
from linked_cluster import open_socket
from local_cluster import PROTECTED_PREFIXES, wait_until
from namespace import Namespace
from routed_site import (
    CLIENT_ADDRESSES,
    IPV6_SERVER,
    ROUTER_FILES,
    TCP_SERVER,
    TUNNEL_ADDRESSES,
    UDP_SERVER,
    RoutedSite,
)
from test_router_access import (
    NODE_ADDRESS,
    bind_socket,
    create_node,
    find_route,
    list_diverted_servers,
    open_tunnel_endpoint,
    receive_until,
)
from test_router_script import write_edited_script

VXLAN_HEADER = bytes.fromhex("0800000000000100")  # With the VNI of the filters' tunnel.


def open_filter_output(node: Namespace) -> Callable[[str, socket.socket, bytes], None]:
    """Returns a function that sends an IPv4 datagram with a source address to a socket, through the router's tunnel."""
    node.run_script("ip link add tunnel up type vxlan id 1 remote 192.0.2.1 dstport 4789")
    tunnel = open_socket(node, socket.AF_PACKET, socket.SOCK_DGRAM)

    def send_output(source: str, receiver: socket.socket, payload: bytes) -> None:
        address, port = receiver.getsockname()
        packet = bytearray(build_udp(source, 40000, address, port, payload))
        packet[10:12] = (-int.from_bytes(packet[:20]) % 0xFFFF).to_bytes(2)  # The header checksum.
        tunnel.sendto(packet, ("tunnel", 0x0800, 0, 0, bytes.fromhex("020000000001")))

    return send_output


@pytest.mark.parametrize("extra_prefixes", ["", "192.0.2.0/24 fd00::/64", TUNNEL_ADDRESSES["tracker"]])
def test_a_backup_route_over_the_node_link_reaches_the_servers_and_no_node(
    site: RoutedSite, extra_prefixes: str
) -> None:
    """One host stands for the nodes, the other router and its servers."""
    host, tunnel_address = create_node(site), TUNNEL_ADDRESSES["tracker"]
    host.run_script(f"""
        ip address add fd00::2/64 dev eth0; ip route add default via fd00::1
        for address in {UDP_SERVER} {IPV6_SERVER} {tunnel_address}; do ip address add $address dev lo; done""")
    site.router.run_script(f"""
        ip link set servers down; ip address add fd00::1/64 dev scrub nodad; ip route add {IPV6_SERVER} via fd00::2
        for address in {UDP_SERVER} {tunnel_address}; do ip route add $address via {NODE_ADDRESS}; done""")
    prefixes = f"({' '.join(PROTECTED_PREFIXES)} {extra_prefixes})"
    site.router.run_command("bash", write_edited_script(site, protected_prefixes=prefixes), "create")
    ipv4_client, ipv6_client = (bind_socket(site.internet, address) for address in CLIENT_ADDRESSES)
    closed_sockets = [bind_socket(host, address, 7450) for address in (NODE_ADDRESS, tunnel_address, "fd00::2")]
    closed_sockets.append(bind_socket(host, UDP_SERVER, 4789))  # The other router's VXLAN port.
    servers = [bind_socket(host, address, 7450) for address in (UDP_SERVER, IPV6_SERVER)]

    def are_servers_reached() -> bool:
        for receiver in (*closed_sockets, *servers):
            (ipv4_client if receiver.family == socket.AF_INET else ipv6_client).sendto(
                VXLAN_HEADER, receiver.getsockname()
            )
        return len(select.select(servers, [], [], 0.1)[0]) == len(servers)

    wait_until(are_servers_reached)
    assert not select.select(closed_sockets, [], [], 0.2)[0]
    closed_sockets.pop().close()
    open_filter_output(host)(CLIENT_ADDRESSES[0], servers[0], b"filtered")
    receive_until(servers[0], b"filtered")


def test_a_backup_route_over_the_node_link_carries_port_4789(site: RoutedSite, request: pytest.FixtureRequest) -> None:
    host = create_node(site)
    host.run_script(f"ip address add {UDP_SERVER} dev lo")
    site.router.run_script(f"ip route add {UDP_SERVER} via {NODE_ADDRESS}")
    server = bind_socket(host, UDP_SERVER, 4789)
    bind_socket(site.internet, CLIENT_ADDRESSES[0]).sendto(b"no VXLAN header", server.getsockname())
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="the VXLAN port stays closed"))
    assert select.select([server], [], [], 1)[0]


def remove_server_carrier(site: RoutedSite) -> None:
    """Returns when the kernel has marked the routes of the servers' link."""
    site.servers.run_script("ip link set eth0 down")

    def are_routes_marked() -> bool:
        routes = site.router.run_command("ip", "-4", "route", "show", "table", "all", "type", "broadcast").splitlines()
        return all("linkdown" in route for route in routes if "dev server" in route)

    wait_until(are_routes_marked)


@pytest.mark.parametrize(("link", "expected_count"), [("uplink", 0), ("node_link", 1)])
def test_a_server_link_without_carrier_causes_no_routing_loop(
    site: RoutedSite, link: str, expected_count: int, request: pytest.FixtureRequest
) -> None:
    """The gateway routes the servers' prefix back. As a backup on the nodes' link, it gets the packet once."""
    node = create_node(site)
    gateway, address = (site.internet, CLIENT_ADDRESSES[0]) if link == "uplink" else (node, NODE_ADDRESS)
    gateway.run_script("sysctl -q net.ipv4.ip_forward=1")
    site.router.run_script(f"ip route add default via {address}")
    send_output, server = open_filter_output(node), bind_socket(site.servers, UDP_SERVER)
    capture = open_socket(gateway, socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.bind(("eth0", 0x0800))
    remove_server_carrier(site)
    send_output("203.0.113.99", server, b"filtered")
    packet_count = 0
    while select.select([capture], [], [], 5 if packet_count < expected_count else 0.2)[0]:
        packet_count += capture.recv(2000)[28:] == b"filtered"
    assert packet_count <= expected_count
    if link == "node_link":
        request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="IPv4 routes ignore carrier"))
    assert packet_count == expected_count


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


def test_a_rule_without_a_priority_between_create_and_divert_bypasses_no_filter(site: RoutedSite) -> None:
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    site.router.run_script("for family in -4 -6; do ip $family rule add iif uplink lookup main; done")
    site.router.run_command(ROUTER_FILES / "tunnels", "divert")
    assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]


def test_a_repeated_create_keeps_the_reverse_path_rule(site: RoutedSite) -> None:
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    script = """
        ip() {  # Prints the number of reverse path rules for the servers before each command.
          command ip rule list priority 32765 iif servers | wc -l >&3
          command ip "$@"
        }
        source "$0" create 3>&1"""
    assert set(site.router.run_command("bash", "-c", script, ROUTER_FILES / "tunnels").split()) == {"1"}


def test_ipv6_takes_a_backup_route_without_carrier(site: RoutedSite, request: pytest.FixtureRequest) -> None:
    create_node(site)
    site.router.run_script("""
        ip address add fd00::1/64 dev scrub nodad; ip route add 2001:db8:5ea::/48 via fd00::2 metric 2000""")
    remove_server_carrier(site)
    route = site.router.run_command("ip", "route", "get", IPV6_SERVER)
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="IPv6 routes ignore carrier"))
    assert "dev scrub" in route


def test_a_backup_route_needs_no_route_to_the_client(site: RoutedSite) -> None:
    host = create_node(site)
    host.run_script(f"ip address add {UDP_SERVER} dev lo")
    site.router.run_script(f"ip link set uplink down; ip route add {UDP_SERVER} via {NODE_ADDRESS}")
    server = bind_socket(host, UDP_SERVER)
    open_filter_output(host)(CLIENT_ADDRESSES[0], server, b"filtered")
    assert select.select([server], [], [], 1)[0]


def test_a_protected_node_address_behind_a_route_is_closed(site: RoutedSite, request: pytest.FixtureRequest) -> None:
    node = create_node(site)
    node.run_script("ip address add 198.51.100.201 dev lo")
    site.router.run_script(f"ip route add 198.51.100.201 via {NODE_ADDRESS}")
    receiver = bind_socket(node, "198.51.100.201", 7490)
    bind_socket(site.internet, CLIENT_ADDRESSES[0]).sendto(b"outsider", receiver.getsockname())
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="it is taken for a server's"))
    assert not select.select([receiver], [], [], 1)[0]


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


@pytest.mark.parametrize(
    "old_values", [{"routing_table": "200"}, {"protected_prefixes": f"({UDP_SERVER})"}], ids="".join
)
def test_divert_without_create_bypasses_no_filter_after_an_edit(site: RoutedSite, old_values: dict[str, str]) -> None:
    site.router.run_script("sysctl -q net.ipv6.conf.default.disable_ipv6=1")
    for verb in ("create", "divert"):
        site.router.run_command("bash", write_edited_script(site, **old_values), verb)
    site.router.run_command(ROUTER_FILES / "tunnels", "divert")
    assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]
    site.router.run_script("ip link set filters down")
    site.router.run_command("bash", write_edited_script(site, routing_table="300"), "divert")
    for client, server in zip(CLIENT_ADDRESSES, (UDP_SERVER, IPV6_SERVER), strict=True):
        assert find_route(site, f"{server} from {client} iif uplink") == "discarded\n"


def test_create_loses_no_packet_of_a_tunnel_from_release_0_1_0(site: RoutedSite) -> None:
    filter_socket = open_tunnel_endpoint(site, create_node(site), "filter")
    site.router.run_script("""
        ip link set filters arp on
        ip neighbour replace 169.254.0.2 lladdr 02:00:00:00:00:02 dev filters nud permanent""")
    script = """
        ip() {  # Sends a datagram through the tunnel after each change of the device.
          command ip "$@" || return
          [[ $* != "link set filters "* ]] || { echo sent; printf datagram > /dev/udp/169.254.0.2/9; }
        }
        source "$0" create
        printf end > /dev/udp/169.254.0.2/9"""
    output = site.router.run_command("bash", "-c", script, ROUTER_FILES / "tunnels")
    assert receive_until(filter_socket, b"end").count(b"datagram") == output.count("sent") > 0

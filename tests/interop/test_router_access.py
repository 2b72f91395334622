"""What deploy/router lets outsiders reach. routed_site.py draws the network; one plain host stands for the nodes."""

import socket
import struct
import sys

import pytest
from filter_router import build_udp
from linked_cluster import open_socket
from local_cluster import wait_until
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, ROUTER_FILES, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite

NODE_ADDRESS = "192.0.2.21"
WIDE_PREFIXES = "198.51.100.0/24 2001:db8:5ea::/48"  # As in deploy/router/tunnels.
NARROW_PREFIXES = "198.51.100.128/25 2001:db8:5ea:1::/64"  # They contain no server.
PRINT_DATAGRAMS = """
import socket, sys
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("", int(sys.argv[1])))
print("listening", flush=True)
while True:
    print(receiver.recv(100).decode(), flush=True)
"""
PRINT_GRE_PACKETS = """
import socket
receiver = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_GRE)
print("listening", flush=True)
while True:
    print(receiver.recv(100)[24:].decode(), flush=True)
"""
SEND_GRE_PACKET = """
import socket, sys
socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_GRE).sendto(bytes(4) + sys.argv[1].encode(), (sys.argv[2], 0))
"""


def send_datagram(namespace: Namespace, address: str, port: int, text: str) -> None:
    namespace.run_script(f"printf {text} > /dev/udp/{address}/{port}")


def send_through_tunnel(namespace: Namespace, router_address: str, text: str) -> None:
    """Sends `text` to the server as a filter does: in VXLAN, to the router."""
    namespace.run_script(f"""
        ip link add tunnel up type vxlan id 1 remote {router_address} dstport 4789
        ethtool -K tunnel tx off
        ip address add 198.18.0.1/32 dev tunnel
        ip route add {UDP_SERVER} dev tunnel
        ip neighbour add {UDP_SERVER} lladdr 02:00:00:00:00:01 dev tunnel""")
    send_datagram(namespace, UDP_SERVER, 9000, text)


def create_node(site: RoutedSite) -> Namespace:
    node = Namespace(site.directory, site.cleanup)
    site.router.connect_peer("node", node, [f"{NODE_ADDRESS}/24"], mtu=1600)
    site.router.run_script("ip link set node master scrub")
    node.run_script("ip route add default via 192.0.2.1")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    return node


def bind_socket(namespace: Namespace, address: str, port: int = 0) -> socket.socket:
    """Returns a UDP socket. `address` may belong to another machine."""
    udp_socket = open_socket(namespace, socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
    udp_socket.bind((address, port))
    udp_socket.settimeout(30)
    return udp_socket


def open_tunnel_endpoint(site: RoutedSite, node: Namespace, role: str) -> socket.socket:
    address = TUNNEL_ADDRESSES[role]
    node.run_script(f"ip address add {address}/32 dev lo")
    site.router.run_script(f"ip route add {address} via {NODE_ADDRESS}")
    return bind_socket(node, address, 4789)


def receive_until(receiver: socket.socket, last_payload: bytes) -> bytes:
    received = b""
    while not received.endswith(last_payload):
        received += receiver.recv(2000)
    return received


def test_only_nodes_can_send_through_the_tunnel(site: RoutedSite) -> None:
    node = create_node(site)
    server = site.servers.start_process("server", sys.executable, "-c", PRINT_DATAGRAMS, 9000)
    wait_until(server.read_log)
    send_through_tunnel(site.internet, "203.0.113.1", "internet")
    send_through_tunnel(node, "192.0.2.1", "node")
    wait_until(lambda: "node" in server.read_log())
    assert server.read_log().split() == ["listening", "node"]


def test_only_the_router_reaches_the_ports_of_a_node(site: RoutedSite) -> None:
    node = create_node(site)
    receivers = {
        port: node.start_process(f"port-{port}", sys.executable, "-c", PRINT_DATAGRAMS, port) for port in (7408, 9000)
    }
    for port, receiver in receivers.items():
        wait_until(receiver.read_log)
        for name, sender in (("internet", site.internet), ("servers", site.servers), ("router", site.router)):
            send_datagram(sender, NODE_ADDRESS, port, name)
        wait_until(lambda receiver=receiver: "router" in receiver.read_log())
    assert receivers[7408].read_log().split() == ["listening", "router"]
    assert receivers[9000].read_log().split() == ["listening", "internet", "servers", "router"]


def test_only_the_router_can_send_a_gre_mirror_to_a_node(site: RoutedSite) -> None:
    receiver = create_node(site).start_process("gre", sys.executable, "-c", PRINT_GRE_PACKETS)
    wait_until(receiver.read_log)
    for name, sender in (("internet", site.internet), ("servers", site.servers), ("router", site.router)):
        sender.run_command(sys.executable, "-c", SEND_GRE_PACKET, name, NODE_ADDRESS)
    wait_until(lambda: "router" in receiver.read_log())
    assert receiver.read_log().split() == ["listening", "router"]


def test_restore_ends_every_diversion_and_may_be_repeated(site: RoutedSite) -> None:
    def count_diversions() -> int:
        return sum(site.router.run_command("ip", family, "rule").count("lookup 100") for family in ("-4", "-6"))

    script = ROUTER_FILES / "tunnels"
    edited_script = site.directory / "tunnels"
    edited_script.write_text(script.read_text().replace("(198.51.100.0/24 ", "(198.19.0.0/24 "))
    site.router.run_script("ip rule add priority 1000 to 192.0.2.0/24 lookup 7")
    for path, verb, expected_count in (
        (script, "divert", 2),
        (edited_script, "restore", 0),
        (script, "restore", 0),
        (script, "divert", 2),
        (script, "divert", 2),
        (edited_script, "divert", 2),
        (script, "restore", 0),
    ):
        site.router.run_command("bash", path, verb)
        assert count_diversions() == expected_count
    assert "lookup 7" in site.router.run_command("ip", "rule")


@pytest.mark.parametrize("mirrored_interface", ["servers", "uplink"])
def test_a_forged_server_packet_does_not_reach_the_trackers(site: RoutedSite, mirrored_interface: str) -> None:
    tracker = open_tunnel_endpoint(site, create_node(site), "tracker")
    site.router.run_script(f"ip route add 100.64.0.2 via {UDP_SERVER}; ip route add 2001:db8:f::2 via {IPV6_SERVER}")
    if mirrored_interface == "uplink":
        site.router.run_script("""
            tc qdisc del dev servers clsact; tc qdisc add dev uplink clsact
            for direction in ingress egress; do
              tc filter add dev uplink $direction u32 match u32 0 0 action mirred egress mirror dev trackers
            done""")
    for server, unprotected_host, client in (
        (UDP_SERVER, "100.64.0.2", CLIENT_ADDRESSES[0]),
        (IPV6_SERVER, "2001:db8:f::2", CLIENT_ADDRESSES[1]),
    ):
        bind_socket(site.internet, server).sendto(b"forged", (unprotected_host, 9000))
        bind_socket(site.internet, client).sendto(f"to {server}".encode(), (server, 9000))
        copies = receive_until(tracker, f"to {server}".encode())
        bind_socket(site.servers, server).sendto(f"to {client}".encode(), (client, 9000))
        assert b"forged" not in copies + receive_until(tracker, f"to {client}".encode())


def test_a_challenge_does_not_reach_the_ports_of_a_node(site: RoutedSite) -> None:
    node = create_node(site)
    closed_socket, open_port_socket = (bind_socket(node, NODE_ADDRESS, port) for port in (7408, 9000))
    node.run_script("ip link add tunnel up type vxlan id 1 remote 192.0.2.1 dstport 4789")
    tunnel = open_socket(node, socket.AF_PACKET, socket.SOCK_DGRAM)
    for port in (7408, 9000):
        packet = bytearray(build_udp(UDP_SERVER, 27015, NODE_ADDRESS, port, b"challenge"))
        packet[10:12] = (-int.from_bytes(packet[:20]) % 0xFFFF).to_bytes(2)  # The header checksum.
        tunnel.sendto(packet, ("tunnel", 0x0800, 0, 0, bytes.fromhex("020000000001")))
    assert open_port_socket.recv(100) == b"challenge"
    send_datagram(site.router, NODE_ADDRESS, 7408, "router")
    assert closed_socket.recv(100) == b"router"


@pytest.mark.parametrize("strict_interface", ["all", "servers"])
def test_a_strict_reverse_path_check_passes_only_real_replies(site: RoutedSite, strict_interface: str) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.{all,servers}.rp_filter=0")
    site.router.run_script(f"sysctl -q net.ipv4.conf.{strict_interface}.rp_filter=1")
    for verb in ("create", "divert", "create"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0], 9000)
    bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", client.getsockname())
    bind_socket(site.servers, UDP_SERVER).sendto(b"reply", client.getsockname())
    assert client.recv(100) == b"reply"


def find_route(site: RoutedSite, selector: str) -> str:
    return site.router.run_command("sh", "-c", f"ip route get {selector} || echo discarded")


def test_diverted_traffic_is_discarded_until_the_tunnel_device_is_up_again(site: RoutedSite) -> None:
    filter_socket = open_tunnel_endpoint(site, create_node(site), "filter")
    site.start_bird()
    site.router.run_command(ROUTER_FILES / "tunnels", "divert")
    for client, server in zip(CLIENT_ADDRESSES, (UDP_SERVER, IPV6_SERVER), strict=True):
        selector = f"{server} from {client} iif uplink"
        site.router.run_script("ip link set filters down")
        assert find_route(site, selector) == "discarded\n"
        site.router.run_script("ip link set filters up")
        wait_until(lambda selector=selector: "dev filters" in find_route(site, selector))
        bind_socket(site.internet, client).sendto(server.encode(), (server, 9000))
        receive_until(filter_socket, server.encode())


def test_tunnel_packets_are_discarded_while_bird_is_stopped(site: RoutedSite) -> None:
    """nftables discards the packets that follow the filters' route over `scrub`; test_return_paths.py sends one."""
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert find_route(site, TUNNEL_ADDRESSES["tracker"]) == "discarded\n"
    assert find_route(site, TUNNEL_ADDRESSES["filter"]).startswith(f"{TUNNEL_ADDRESSES['filter']} dev scrub ")
    site.router.run_script("ip link set scrub down")
    assert [find_route(site, address) for address in TUNNEL_ADDRESSES.values()] == ["discarded\n"] * 2


def test_a_repeated_create_adds_no_second_mirror(site: RoutedSite) -> None:
    listings = []
    for _ in range(2):
        site.router.run_command(ROUTER_FILES / "tunnels", "create")
        listings.append(site.router.run_command("tc", "filter", "show", "dev", "servers", "egress"))
    assert listings[0] == listings[1] != ""


def divert_prefixes(site: RoutedSite, prefixes: str) -> None:
    script = site.directory / "tunnels"
    script.write_text((ROUTER_FILES / "tunnels").read_text().replace(WIDE_PREFIXES, prefixes))
    for verb in ("create", "divert"):
        site.router.run_command("bash", script, verb)


def list_diverted_servers(site: RoutedSite) -> list[str]:
    pairs = zip(CLIENT_ADDRESSES, (UDP_SERVER, IPV6_SERVER), strict=True)
    return [
        server for client, server in pairs if "dev filters" in find_route(site, f"{server} from {client} iif uplink")
    ]


def test_divert_applies_every_edit_of_the_prefixes(site: RoutedSite) -> None:
    site.start_bird()
    for prefixes, expected_servers in (
        (NARROW_PREFIXES, []),
        (WIDE_PREFIXES, [UDP_SERVER, IPV6_SERVER]),
        (f"{UDP_SERVER}/32", [UDP_SERVER]),
        ("2001:DB8:05EA:0::/48 2001:db8:5ea::/48", [IPV6_SERVER]),
    ):
        divert_prefixes(site, prefixes)
        assert list_diverted_servers(site) == expected_servers, prefixes


def test_nested_prefixes_may_be_listed_in_any_order(site: RoutedSite) -> None:
    site.start_bird()
    for prefixes in (f"{NARROW_PREFIXES} {WIDE_PREFIXES}", f"{WIDE_PREFIXES} {NARROW_PREFIXES}"):
        divert_prefixes(site, prefixes)
        assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]
        firewall_rules = site.router.run_command("nft", "list", "table", "inet", "seawall")
        assert all(prefix in firewall_rules for prefix in WIDE_PREFIXES.split())


def test_an_icmpv6_error_for_a_filtered_packet_has_a_public_source(site: RoutedSite) -> None:
    node = create_node(site)
    site.start_bird()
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

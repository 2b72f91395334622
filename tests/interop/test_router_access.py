"""What deploy/router lets outsiders reach. routed_site.py draws the network."""

import select
import socket
import struct
import sys

import pytest
from linked_cluster import open_socket
from local_cluster import PROTECTED_PREFIXES, wait_until
from namespace import Namespace
from packets import build_udp
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite
from router_setup import (
    NODE_ADDRESS,
    TIMEOUT_SECONDS,
    add_link,
    bind_socket,
    create_node,
    open_filter_output,
    open_tunnel_endpoint,
    receive_until,
    write_edited_script,
)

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
TRACKER_ADDRESS = "192.0.2.11"
VXLAN_HEADER = bytes.fromhex("0800000000000100")  # With the VNI of the filters' tunnel.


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


def test_only_nodes_can_send_through_the_tunnel(site: RoutedSite) -> None:
    node = create_node(site)
    server = site.servers.start_process("server", sys.executable, "-c", PRINT_DATAGRAMS, 9000)
    wait_until(server.read_log)
    send_through_tunnel(site.internet, "203.0.113.1", "internet")
    send_through_tunnel(node, "192.0.2.1", "node")
    wait_until(lambda: "node" in server.read_log())
    assert server.read_log().split() == ["listening", "node"]


@pytest.mark.parametrize("form", ["plain", "ip-options", "fragments"])
def test_only_nodes_can_send_through_the_tunnel_after_a_firewall_reload(site: RoutedSite, form: str) -> None:
    def send_tunnel_packet(sender: Namespace, address: str, text: bytes, vni: int = 1) -> None:
        inner = bytearray(build_udp(CLIENT_ADDRESSES[0], 1000, UDP_SERVER, 9000, text))
        inner[10:12] = (-int.from_bytes(inner[:20]) % 0xFFFF).to_bytes(2)  # The header checksum.
        inner[26:28] = bytes(2)  # No UDP checksum.
        payload = VXLAN_HEADER[:6] + bytes([vni, 0]) + bytes.fromhex("020000000001 020000000002 0800") + inner
        datagram = struct.pack("!4H", 1000, 4789, 8 + len(payload), 0) + payload
        options = bytes([1] * 4) if form == "ip-options" else b""
        parts = {0x2000: datagram[:8], 1: datagram[8:]} if form == "fragments" else {0: datagram}
        raw_socket = open_socket(sender, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        for fragment_field, part in parts.items():  # The kernel fills in the length, the checksum and the source.
            header = struct.pack("!BBHHHBB6x", 0x45 + len(options) // 4, 0, 0, vni, fragment_field, 64, 17)
            raw_socket.sendto(header + socket.inet_aton(address) + options + part, (address, 0))

    node = create_node(site)
    server = bind_socket(site.servers, UDP_SERVER, 9000)
    site.router.run_command("bash", write_edited_script(site), "create")  # A repetition keeps the guard.
    site.router.run_script("nft flush ruleset")
    for sender in (site.internet, site.servers):
        for address in ("203.0.113.1", "192.0.2.1"):
            send_tunnel_packet(sender, address, b"outsider")
    send_tunnel_packet(node, "192.0.2.1", b"node")
    assert server.recv(100) == b"node"

    if form != "fragments":  # The router's own tunnels have other VNIs.
        site.router.run_script("""
            ip link add own up address 02:00:00:00:00:01 type vxlan id 3 dstport 4789
            sysctl net.ipv4.conf.{all,own}.rp_filter=0""")
        send_tunnel_packet(site.internet, "203.0.113.1", b"own tunnel", vni=3)
        assert server.recv(100) == b"own tunnel"


def test_the_tunnel_guard_keeps_an_own_filter_of_its_priority(site: RoutedSite) -> None:
    create_node(site)
    script = write_edited_script(site)
    site.router.run_script("tc filter add dev uplink ingress priority 3 protocol ip u32 match ip src 10.0.0.0/8")
    site.router.run_command("bash", script, "create")  # The guard moves to priority 2.
    site.router.run_script(
        "tc filter add dev uplink ingress priority 2 protocol ip handle 0x77 bpf bytecode '1,6 0 0 0'"
    )
    site.router.run_command("bash", script, "divert")
    site.router.run_script("""
        tc filter show dev uplink ingress | grep 'pref 1 .* handle 0x5ea '
        tc filter show dev uplink ingress | grep 'pref 2 .* handle 0x77 '""")


def test_an_uplink_accepts_an_ingress_qdisc_after_create(site: RoutedSite, request: pytest.FixtureRequest) -> None:
    create_node(site)
    result_path = site.directory / "exit-code"
    site.router.run_script(f"tc qdisc add dev uplink ingress && echo 0 > {result_path} || echo $? > {result_path}")
    exit_code = int(result_path.read_text())
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="the guard's clsact has its slot"))
    assert exit_code == 0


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


def test_only_the_router_reaches_the_ports_of_a_node_after_a_firewall_reload(
    site: RoutedSite, request: pytest.FixtureRequest
) -> None:
    node = create_node(site)
    closed_socket, open_port_socket = (bind_socket(node, NODE_ADDRESS, port) for port in (7408, 9000))

    def find_first_sender() -> bytes:
        for port in (7408, 9000):
            send_datagram(site.internet, NODE_ADDRESS, port, "internet")
        assert open_port_socket.recv(100) == b"internet"
        send_datagram(site.router, NODE_ADDRESS, 7408, "router")
        return closed_socket.recv(100)

    assert find_first_sender() == b"router"
    site.router.run_script("nft flush ruleset")
    first_sender = find_first_sender()
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="only nftables guards the ports"))
    assert first_sender == b"router"


def test_only_the_router_can_send_a_gre_mirror_to_a_node(site: RoutedSite) -> None:
    receiver = create_node(site).start_process("gre", sys.executable, "-c", PRINT_GRE_PACKETS)
    wait_until(receiver.read_log)
    for name, sender in (("internet", site.internet), ("servers", site.servers), ("router", site.router)):
        sender.run_command(sys.executable, "-c", SEND_GRE_PACKET, name, NODE_ADDRESS)
    wait_until(lambda: "router" in receiver.read_log())
    assert receiver.read_log().split() == ["listening", "router"]


@pytest.mark.parametrize("mirrored_interface", ["servers", "uplink"])
def test_a_forged_server_packet_does_not_reach_the_trackers(site: RoutedSite, mirrored_interface: str) -> None:
    tracker = open_tunnel_endpoint(site, create_node(site), "tracker")
    site.router.run_script(f"ip route add 100.64.0.2 via {UDP_SERVER}; ip route add 2001:db8:f::2 via {IPV6_SERVER}")
    if mirrored_interface == "uplink":
        site.router.run_script("""
            tc qdisc del dev servers clsact; tc qdisc replace dev uplink clsact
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


def test_gre_from_the_uplink_does_not_reach_a_tracker_inside_a_protected_prefix(site: RoutedSite) -> None:
    prefixes = [*PROTECTED_PREFIXES, "192.0.2.0/24"]
    site.deploy_seawall("observe")
    rules = site.directory / "rules.toml"
    rules.write_text("version = 3\n" + "".join(f'[[protected]]\nprefix = "{p}"\nmode = "observe"\n' for p in prefixes))
    site.run_seawall("rules", "push", rules, "--confirm")
    site.router.run_command("bash", write_edited_script(site, protected_prefixes=f"({' '.join(prefixes)})"), "divert")
    # Counts the GRE packets that the filters return, after the script's forward chain has accepted or dropped them.
    site.router.run_script("""nft 'table ip observer {
        counter returned {}; counter forwarded {};
        chain before { type filter hook forward priority -1; iifname filters ip protocol gre counter name returned; };
        chain after { type filter hook forward priority 1; oifname scrub ip protocol gre counter name forwarded; }
        }'""")
    tracker, outsider, router = (
        open_socket(host, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_GRE)
        for host in (site.hosts["tracker-1"], site.internet, site.router)
    )
    tracker.settimeout(TIMEOUT_SECONDS)

    def has_counted(counter: str) -> bool:
        return "packets 0 " not in site.router.run_command("nft", "list", "counter", "ip", "observer", counter)

    def send_until_returned() -> bool:
        outsider.sendto(bytes(4) + b"internet", (TRACKER_ADDRESS, 0))
        return has_counted("returned")

    wait_until(send_until_returned)
    router.sendto(bytes(4) + b"router", (TRACKER_ADDRESS, 0))
    assert b"internet" not in receive_until(tracker, b"router")
    assert not has_counted("forwarded")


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
    closed_sockets.append(bind_socket(host, NODE_ADDRESS, 4789))  # The other router's VXLAN port.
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


def test_a_backup_route_over_the_node_link_carries_port_4789(site: RoutedSite) -> None:
    host = create_node(site)
    host.run_script(f"ip address add {UDP_SERVER} dev lo")
    site.router.run_script(f"ip route add {UDP_SERVER} via {NODE_ADDRESS}")
    server = bind_socket(host, UDP_SERVER, 4789)
    bind_socket(site.internet, CLIENT_ADDRESSES[0]).sendto(b"no VXLAN header", server.getsockname())
    assert select.select([server], [], [], 1)[0]


def test_a_protected_node_address_behind_a_route_is_closed(site: RoutedSite) -> None:
    node = create_node(site)
    node.run_script("ip address add 198.51.100.201 dev lo")
    site.router.run_script(f"ip route add 198.51.100.201 via {NODE_ADDRESS}")
    site.router.run_command("bash", write_edited_script(site, node_addresses="(198.51.100.201)"), "create")
    receiver = bind_socket(node, "198.51.100.201", 7490)
    bind_socket(site.internet, CLIENT_ADDRESSES[0]).sendto(b"outsider", receiver.getsockname())
    bind_socket(site.router, "192.0.2.1").sendto(b"router", receiver.getsockname())
    assert receiver.recv(100) == b"router"


def test_an_uplink_altname_admits_no_protected_source(site: RoutedSite) -> None:
    site.router.run_script(f"""
        sysctl -q net.ipv4.conf.{{all,uplink}}.rp_filter=0
        ip link property add dev uplink altname wan
        ip route add 100.64.0.9 via {UDP_SERVER}""")
    site.servers.run_script("ip address add 100.64.0.9/32 dev eth0")
    site.router.run_command("bash", write_edited_script(site, uplink_interface="wan"), "create")
    receiver = bind_socket(site.servers, "100.64.0.9")
    bind_socket(site.internet, "198.51.100.99").sendto(b"forged", receiver.getsockname())
    bind_socket(site.internet, CLIENT_ADDRESSES[0]).sendto(b"routed", receiver.getsockname())
    assert receiver.recv(100) == b"routed"


def test_a_packet_for_a_protected_address_of_the_router_is_not_decapsulated(site: RoutedSite) -> None:
    """An outsider's packet reaches that address over another router's backup route, and so by the nodes' link."""
    node, server = create_node(site), bind_socket(site.servers, UDP_SERVER, 9000)
    send_through_tunnel(node, "198.51.100.1", "outsider")
    node.run_script("ip link delete tunnel")
    send_through_tunnel(node, "192.0.2.1", "node")
    assert server.recv(100) == b"node"


def test_a_backup_route_carries_replies_to_a_client_at_a_port_of_the_nodes(site: RoutedSite) -> None:
    host = create_node(site)
    host.run_script("ip address add 100.64.0.9 dev lo")
    site.router.run_script(f"ip route add 100.64.0.9 via {NODE_ADDRESS}")
    client = bind_socket(host, "100.64.0.9", 7450)
    bind_socket(site.servers, UDP_SERVER).sendto(b"reply", client.getsockname())
    assert client.recv(100) == b"reply"


def test_only_a_listed_management_interface_reaches_the_ports_of_a_node(site: RoutedSite) -> None:
    receiver, host = bind_socket(create_node(site), NODE_ADDRESS, 7405), add_link(site, "office")
    send_datagram(host, NODE_ADDRESS, 7405, "unlisted")
    site.router.run_command("bash", write_edited_script(site, management_interface="office"), "create")
    send_datagram(host, NODE_ADDRESS, 7405, "listed")
    assert receiver.recv(100) == b"listed"

"""Helpers for tests of deploy/router/tunnels, in which one plain host can stand for the nodes."""

import re
import socket
from collections.abc import Callable
from pathlib import Path

from linked_cluster import open_socket
from local_cluster import wait_until
from namespace import Namespace
from packets import build_udp
from routed_site import (
    CLIENT_ADDRESSES,
    IPV6_SERVER,
    ROUTER_FILES,
    TCP_SERVER,
    TUNNEL_ADDRESSES,
    UDP_SERVER,
    RoutedSite,
)

TIMEOUT_SECONDS = 10
LINK_ADDRESS = "100.64.0.2"
NODE_ADDRESS = "192.0.2.21"
# How the source MAC address of a copy starts, if it has passed the thinner.
MARKER, MARKER_PREFIX = slice(14, 18), bytes.fromhex("025ea3a1")


def write_edited_script(site: RoutedSite, **values: str) -> Path:
    text = (ROUTER_FILES / "tunnels").read_text()
    for name, value in values.items():
        text, match_count = re.subn(rf"(?m)^{name}=.*", f"{name}={value}", text)
        assert match_count == 1, name
    script = site.directory / "tunnels"
    script.write_text(text)
    return script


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


def receive_until(receiver: socket.socket, last_payload: bytes) -> bytes:
    received = b""
    while not received.endswith(last_payload):
        received += receiver.recv(2000)
    return received


def find_route(site: RoutedSite, selector: str) -> str:
    return site.router.run_command("sh", "-c", f"ip route get {selector} || echo discarded")


def list_diverted_servers(site: RoutedSite) -> list[str]:
    pairs = zip(CLIENT_ADDRESSES, (UDP_SERVER, IPV6_SERVER), strict=True)
    return [
        server for client, server in pairs if "dev filters" in find_route(site, f"{server} from {client} iif uplink")
    ]


def assert_client_gets_session(site: RoutedSite) -> None:
    listener, client = (open_socket(host, socket.AF_INET, socket.SOCK_STREAM) for host in (site.servers, site.internet))
    listener.bind((TCP_SERVER, 7000))
    listener.listen()
    client.settimeout(TIMEOUT_SECONDS)
    client.connect((TCP_SERVER, 7000))
    wait_until(site.get_proofs)


def add_link(site: RoutedSite, interface: str) -> Namespace:
    """Returns a host with LINK_ADDRESS behind a new interface of the router."""
    host = Namespace(site.directory, site.cleanup)
    site.router.connect_peer(interface, host, [f"{LINK_ADDRESS}/24"])
    site.router.run_script(f"ip address add 100.64.0.1/24 dev {interface}")
    host.run_script("ip route add default via 100.64.0.1")
    return host

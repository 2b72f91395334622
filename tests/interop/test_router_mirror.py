"""The mirror that `tunnels create` starts. routed_site.py draws the network."""

import ctypes
import fcntl
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

import pytest
from namespace import Namespace
from routed_site import (
    CLIENT_ADDRESSES,
    IPV6_SERVER,
    ROUTER_FILES,
    UDP_SERVER,
    RoutedSite,
)
from router_setup import (
    LINK_ADDRESS,
    MARKER,
    MARKER_PREFIX,
    TIMEOUT_SECONDS,
    add_link,
    assert_client_gets_session,
    bind_socket,
    create_node,
    open_tunnel_endpoint,
    receive_until,
    write_edited_script,
)

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
ETHER_TYPE_OFFSET = 20  # After the VXLAN header and two MAC addresses.


def test_a_repeated_create_adds_no_second_mirror(site: RoutedSite) -> None:
    listings = []
    for _ in range(2):
        site.router.run_command(ROUTER_FILES / "tunnels", "create")
        listings.append(site.router.run_command("tc", "filter", "show", "dev", "servers", "egress"))
    assert listings[0] == listings[1] != ""


def add_operator_filter(site: RoutedSite, direction: str, selector: str) -> None:
    site.router.run_script(f"""
        tc qdisc replace dev servers clsact
        tc filter add dev servers {direction} {selector} u32 match u32 0 0 flowid 1:7""")


def test_a_client_gets_a_session_beside_tc_filters_of_priority_1(site: RoutedSite) -> None:
    for direction in ("ingress", "egress"):
        add_operator_filter(site, direction, "priority 1 protocol ip")
    site.deploy_seawall("enforce")
    assert_client_gets_session(site)


@pytest.mark.parametrize("direction", ["ingress", "egress"])
@pytest.mark.parametrize("selector", ["priority 1 protocol ip", "priority 49152 protocol all"])
def test_each_packet_is_mirrored_once_as_other_tc_filters_change(
    site: RoutedSite, direction: str, selector: str
) -> None:
    tracker = open_tunnel_endpoint(site, create_node(site), "tracker")
    tracker.settimeout(TIMEOUT_SECONDS)
    client, server = bind_socket(site.internet, CLIENT_ADDRESSES[0]), bind_socket(site.servers, UDP_SERVER)

    def assert_create_mirrors_once() -> None:
        for _ in range(2):
            site.router.run_command(ROUTER_FILES / "tunnels", "create")
            copies = b""
            for sender, receiver, payload in (
                (client, server, b"query"),
                (server, client, b"reply"),
                (client, server, b"end"),
            ):
                sender.sendto(payload, receiver.getsockname())
                assert receiver.recv(100) == payload
                copies += receive_until(tracker, payload)
            assert (copies.count(b"query"), copies.count(b"reply")) == (1, 1)

    for _ in range(2):  # The second filter is added while the mirror runs.
        add_operator_filter(site, direction, selector)
        assert_create_mirrors_once()
        assert " 1:7 " in site.router.run_command("tc", "filter", "show", "dev", "servers", direction)
        site.router.run_script(f"tc filter del dev servers {direction}")
        assert_create_mirrors_once()


def test_a_client_gets_a_session_beside_an_empty_ingress_qdisc(site: RoutedSite) -> None:
    site.router.run_script("tc qdisc add dev servers ingress")
    site.deploy_seawall("enforce")
    assert_client_gets_session(site)


def create_tun_device(namespace: Namespace, name: str) -> BinaryIO:
    def create_in_thread() -> BinaryIO:
        with Path(f"/proc/{namespace.pid}/ns/net").open() as file:
            assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0
        device = namespace.cleanup.enter_context(Path("/dev/net/tun").open("r+b", buffering=0))  # noqa: SIM115
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN))
        return device

    with ThreadPoolExecutor(1) as executor:
        return executor.submit(create_in_thread).result()


@pytest.mark.parametrize(
    ("client_address", "server_address", "header_start"),
    [(CLIENT_ADDRESSES[0], UDP_SERVER, b"\x08\x00\x45"), (CLIENT_ADDRESSES[1], IPV6_SERVER, b"\x86\xdd\x60")],
    ids=["ipv4", "ipv6"],
)
def test_a_server_interface_without_an_ethernet_header_is_mirrored(
    site: RoutedSite, client_address: str, server_address: str, header_start: bytes
) -> None:
    site.router.run_script("ip link delete servers")
    device = create_tun_device(site.router, "servers")
    site.router.run_script("""
        ip link set servers up
        ip address add 198.51.100.1/24 dev servers; ip address add 2001:db8:5ea::1/64 dev servers""")
    tracker = open_tunnel_endpoint(site, create_node(site), "tracker")
    client = bind_socket(site.internet, client_address, 9000)
    client.sendto(b"mirrored", (server_address, 9000))
    while not (packet := device.read(2000)).endswith(b"mirrored"):
        pass
    # Exchanging the addresses makes a reply with the same checksums.
    source, destination = (socket.inet_pton(client.family, address) for address in (client_address, server_address))
    device.write(packet.replace(source + destination, destination + source))
    assert client.recv(100) == b"mirrored"
    for addresses in (source + destination, destination + source):
        while not (datagram := tracker.recv(2000)).endswith(b"mirrored"):
            pass
        assert datagram[ETHER_TYPE_OFFSET:].startswith(header_start)
        assert addresses in datagram
        assert datagram[MARKER] == MARKER_PREFIX


def test_every_listed_server_interface_is_mirrored(site: RoutedSite) -> None:
    tracker, host = open_tunnel_endpoint(site, create_node(site), "tracker"), add_link(site, "rack.2")
    site.router.run_command("bash", write_edited_script(site, server_interface="(servers rack.2)"), "create")
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])
    for server in (bind_socket(site.servers, UDP_SERVER), bind_socket(host, LINK_ADDRESS)):
        for sender, receiver in ((client, server), (server, client)):
            payload = f"{sender.getsockname()} to {receiver.getsockname()}".encode()
            sender.sendto(payload, receiver.getsockname())
            assert receive_until(tracker, payload).count(payload) == 1

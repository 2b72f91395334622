"""deploy/router/tunnels with strict reverse path checks and unusual interfaces. routed_site.py draws the network."""

import ctypes
import fcntl
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, ROUTER_FILES, UDP_SERVER, RoutedSite
from test_router_access import NODE_ADDRESS, bind_socket, create_node, open_tunnel_endpoint
from test_router_script import write_edited_script

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
ETHER_TYPE_OFFSET = 20  # After the VXLAN header and two MAC addresses.


def expect_failure(request: pytest.FixtureRequest, reason: str) -> None:
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))


def create_tun_device(namespace: Namespace, name: str) -> None:
    def create_in_thread() -> None:
        with Path(f"/proc/{namespace.pid}/ns/net").open() as file:
            assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0
        device = namespace.cleanup.enter_context(Path("/dev/net/tun").open("r+b", buffering=0))  # noqa: SIM115
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN))

    with ThreadPoolExecutor(1) as executor:
        executor.submit(create_in_thread).result()


def test_create_restores_the_strict_reverse_path_check_after_a_flush(site: RoutedSite) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.{all,servers}.rp_filter=1")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])

    def is_spoofing_blocked() -> bool:
        bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", client.getsockname())
        bind_socket(site.servers, UDP_SERVER).sendto(b"reply", client.getsockname())
        return client.recv(100) == b"reply"

    assert is_spoofing_blocked()
    site.router.run_command("nft", "flush", "ruleset")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert is_spoofing_blocked()


def test_a_protected_node_address_passes_a_strict_reverse_path_check(site: RoutedSite) -> None:
    site.router.run_script("""
        sysctl -q net.ipv4.conf.{all,scrub}.rp_filter=1
        ip address add 198.51.100.193/28 dev scrub""")
    node = create_node(site)
    node.run_script("ip address add 198.51.100.201/28 dev eth0")
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])
    protected_sender = bind_socket(node, "198.51.100.201")
    protected_sender.sendto(b"before divert", client.getsockname())
    assert client.recv(100) == b"before divert"
    site.router.run_command(ROUTER_FILES / "tunnels", "divert")
    protected_sender.sendto(b"protected", client.getsockname())
    bind_socket(node, NODE_ADDRESS).sendto(b"unprotected", client.getsockname())
    assert client.recv(100) == b"protected"


def test_a_server_interface_without_an_ethernet_header_is_mirrored(
    site: RoutedSite, request: pytest.FixtureRequest
) -> None:
    site.router.run_script("ip link delete servers")
    create_tun_device(site.router, "servers")
    site.router.run_script("ip link set servers up; ip address add 198.51.100.1/24 dev servers")
    tracker_socket = open_tunnel_endpoint(site, create_node(site), "tracker")
    bind_socket(site.internet, CLIENT_ADDRESSES[0]).sendto(b"mirrored", (UDP_SERVER, 9000))
    while not (datagram := tracker_socket.recv(2000)).endswith(b"mirrored"):
        pass
    expect_failure(request, "tc mirred adds no Ethernet header")
    assert datagram[ETHER_TYPE_OFFSET:].startswith(b"\x08\x00\x45")


@pytest.mark.parametrize("name", ["inet", "10g0"])
def test_create_accepts_an_interface_name_that_nftables_needs_quoted(site: RoutedSite, name: str) -> None:
    site.router.run_script(f"ip link set uplink down; ip link set uplink name {name} up")
    script = write_edited_script(site, uplink_interface=name)
    site.router.run_command("bash", script, "create")

"""The router's source checks, and their known issues of the README. routed_site.py draws the network."""

import socket

import pytest
from linked_cluster import open_socket
from routed_site import CLIENT_ADDRESSES, ROUTER_FILES, UDP_SERVER, RoutedSite
from test_router_access import bind_socket
from test_router_script import write_edited_script

TIMEOUT_SECONDS = 3
ETHER_TYPE_IPV4 = 0x0800


def test_replies_pass_a_diversion_rule_for_a_second_uplink(site: RoutedSite) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1; ip link add wan up type bridge")
    site.router.run_command("bash", write_edited_script(site, uplink_interface="wan"), "create")
    server, client = bind_socket(site.servers, UDP_SERVER), bind_socket(site.internet, CLIENT_ADDRESSES[0])
    server.sendto(b"before", client.getsockname())
    assert client.recv(100) == b"before"

    site.router.run_script("ip rule add priority 1000 iif uplink to 198.51.100.0/24 lookup 100")
    client.settimeout(TIMEOUT_SECONDS)
    server.sendto(b"after", client.getsockname())
    assert client.recv(100) == b"after"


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


def test_a_spoofed_packet_causes_no_icmp_error(site: RoutedSite, request: pytest.FixtureRequest) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    receiver = open_socket(site.internet, socket.AF_PACKET, socket.SOCK_DGRAM)
    receiver.bind(("eth0", ETHER_TYPE_IPV4))
    receiver.settimeout(30)
    spoofer = bind_socket(site.servers, "198.18.0.9")
    spoofer.setsockopt(socket.SOL_IP, socket.IP_TTL, 1)
    spoofer.sendto(b"spoofed", (CLIENT_ADDRESSES[0], 9000))
    bind_socket(site.servers, UDP_SERVER).sendto(b"routed", (CLIENT_ADDRESSES[0], 9000))
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="the TTL check precedes the hook"))
    assert receiver.recv(2000).endswith(b"routed")

"""The strict reverse path check that `tunnels create` moves to nftables. routed_site.py draws the network."""

import pytest
from local_cluster import wait_until
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, ROUTER_FILES, UDP_SERVER, RoutedSite
from test_router_access import bind_socket
from test_router_script import write_edited_script

TIMEOUT_SECONDS = 3


@pytest.mark.parametrize("setting", ["server_interface", "node_interface"])
def test_create_keeps_bridged_traffic_of_a_private_subnet(site: RoutedSite, setting: str) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1; ip link add br0 up type bridge")
    sockets = []
    for number in (1, 2):
        host = Namespace(site.directory, site.cleanup)
        site.router.connect_peer(f"port{number}", host, [f"10.0.0.{number}/24"])
        site.router.run_script(f"ip link set port{number} master br0")
        sockets.append(bind_socket(host, f"10.0.0.{number}"))
    wait_until(lambda: site.router.run_command("bridge", "link").count("state forwarding") == len(sockets))
    sender, receiver = sockets
    sender.sendto(b"before", receiver.getsockname())
    assert receiver.recv(100) == b"before"

    site.router.run_command("bash", write_edited_script(site, **{setting: "br0"}), "create")
    receiver.settimeout(TIMEOUT_SECONDS)
    sender.sendto(b"after", receiver.getsockname())
    assert receiver.recv(100) == b"after"


def test_create_keeps_replies_if_an_iif_rule_selects_the_server_route(site: RoutedSite) -> None:
    site.router.run_script("""
        sysctl -q net.ipv4.conf.all.rp_filter=1
        ip route del 198.51.100.0/24
        ip route add 198.51.100.0/24 dev servers table 50
        for selector in 'iif uplink' 'iif filters' 'from 198.51.100.1'; do
            ip rule add priority 2000 $selector lookup 50
        done""")
    server, client = bind_socket(site.servers, UDP_SERVER), bind_socket(site.internet, CLIENT_ADDRESSES[0])
    server.sendto(b"before", client.getsockname())
    assert client.recv(100) == b"before"

    client.settimeout(TIMEOUT_SECONDS)
    for verb in ("create", "divert", "restore"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
        bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", client.getsockname())
        server.sendto(b"after", client.getsockname())
        assert client.recv(100) == b"after"


def test_create_keeps_the_strict_check_of_a_former_server_interface(site: RoutedSite) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1; ip link add br0 up type bridge")
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])

    def is_spoofing_blocked() -> bool:
        bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", client.getsockname())
        bind_socket(site.servers, UDP_SERVER).sendto(b"reply", client.getsockname())
        return client.recv(100) == b"reply"

    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert is_spoofing_blocked()
    site.router.run_command("bash", write_edited_script(site, server_interface="br0"), "create")
    assert is_spoofing_blocked()
    for flush_command in ("nft flush ruleset", "ip rule flush protocol 94"):
        site.router.run_script(flush_command)
        site.router.run_command("bash", write_edited_script(site, server_interface="br0"), "create")
        assert is_spoofing_blocked()


@pytest.mark.parametrize("selector", ["iif uplink", "fwmark 7"])
def test_create_keeps_traffic_of_an_unprotected_source_with_a_policy_route(site: RoutedSite, selector: str) -> None:
    site.router.run_script(f"""
        sysctl -q net.ipv4.conf.all.{{rp_filter,src_valid_mark}}=1
        nft 'table ip marks {{ chain marks {{ type filter hook prerouting priority mangle; meta mark set 7; }}; }}'
        ip route add 100.64.0.0/24 dev servers table 50
        ip rule add priority 2000 {selector} lookup 50""")
    site.internet.run_script("sysctl -q net.ipv4.conf.{all,eth0}.rp_filter=0")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])
    bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", client.getsockname())
    bind_socket(site.servers, "100.64.0.9").sendto(b"routed", client.getsockname())
    assert client.recv(100) == b"routed"


def test_replies_pass_at_each_step_of_an_edit_of_protected_prefixes(site: RoutedSite) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1")
    server, client = bind_socket(site.servers, UDP_SERVER), bind_socket(site.internet, CLIENT_ADDRESSES[0])
    original, edited = ROUTER_FILES / "tunnels", write_edited_script(site, protected_prefixes="(100.64.0.0/24)")
    for script, verb in ((edited, "create"), (original, "divert"), (edited, "create"), (edited, "divert")):
        site.router.run_command("bash", script, verb)
        server.sendto(b"reply", client.getsockname())
        assert client.recv(100) == b"reply"


def test_the_strict_check_covers_packets_for_the_router(site: RoutedSite) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    receiver = bind_socket(site.router, "198.51.100.1")
    bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", receiver.getsockname())
    bind_socket(site.servers, UDP_SERVER).sendto(b"routed", receiver.getsockname())
    assert receiver.recv(100) == b"routed"

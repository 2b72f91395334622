"""The strict reverse path check that `tunnels create` moves to nftables. routed_site.py draws the network."""

import socket

import pytest
from linked_cluster import open_socket
from local_cluster import wait_until
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, ROUTER_FILES, UDP_SERVER, RoutedSite
from router_setup import NODE_ADDRESS, TIMEOUT_SECONDS, bind_socket, create_node, write_edited_script

ETHER_TYPE_IPV4 = 0x0800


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


@pytest.mark.parametrize(
    ("router_command", "source"),
    [
        (
            "ip address del 198.51.100.1/24 dev servers; ip address add 198.51.100.1/32 dev lo; "
            "ip route add 198.51.100.0/24 dev servers",
            UDP_SERVER,
        ),
        ("true", "100.64.0.9"),
    ],
    ids=["unnumbered_interface", "unrouted_source"],
)
def test_replies_pass_a_router_without_rp_filter(site: RoutedSite, router_command: str, source: str) -> None:
    site.router.run_script(f"sysctl -q net.ipv4.conf.{{all,servers}}.rp_filter=0; {router_command}")
    site.internet.run_script("sysctl -q net.ipv4.conf.{all,eth0}.rp_filter=0")
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])
    client.settimeout(TIMEOUT_SECONDS)
    bind_socket(site.servers, source).sendto(b"reply", client.getsockname())
    assert client.recv(100) == b"reply"


@pytest.mark.parametrize("server_interface", ["servers", "scrub"])
def test_a_routed_filter_returns_a_packet_without_a_route_to_its_source(
    site: RoutedSite, server_interface: str
) -> None:
    node = create_node(site)
    servers = site.servers
    if server_interface == "scrub":
        servers = Namespace(site.directory, site.cleanup)
        site.router.connect_peer("server", servers, ["192.0.2.99/24", f"{UDP_SERVER}/32"])
        site.router.run_script(f"ip link set server master scrub; ip route add {UDP_SERVER} via 192.0.2.99")
    servers.run_script("sysctl -q net.ipv4.conf.{all,eth0}.rp_filter=0")
    script = write_edited_script(site, filter_delivery="routed", server_interface=server_interface)
    site.router.run_command("bash", script, "create")
    site.router.run_script(f"ip route add default via {NODE_ADDRESS} table 100")
    server = bind_socket(servers, UDP_SERVER)
    server.settimeout(TIMEOUT_SECONDS)
    bind_socket(node, "100.64.0.9").sendto(b"returned", server.getsockname())
    assert server.recv(100) == b"returned"


def test_no_rule_sends_the_packets_of_routed_filters_back_to_them(site: RoutedSite) -> None:
    create_node(site)
    site.router.run_command("bash", write_edited_script(site, filter_delivery="routed"), "create")
    assert site.router.run_command("ip", "rule", "list", "iif", "scrub", "lookup", "100") == ""


def test_a_repeated_create_keeps_the_reverse_path_rule(site: RoutedSite) -> None:
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    script = """
        ip() {  # Prints the number of reverse path rules for the servers before each command.
          command ip rule list priority 32765 iif servers | wc -l >&3
          command ip "$@"
        }
        source "$0" create 3>&1"""
    assert set(site.router.run_command("bash", "-c", script, ROUTER_FILES / "tunnels").split()) == {"1"}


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
    for flush_command in ("nft flush ruleset", "ip rule del priority 32767 iif servers"):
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


def test_create_keeps_the_strict_reverse_path_check_after_a_flush_of_policy_rules(site: RoutedSite) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.{all,servers}.rp_filter=1")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])

    def is_spoofing_blocked() -> bool:
        bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", client.getsockname())
        bind_socket(site.servers, UDP_SERVER).sendto(b"reply", client.getsockname())
        return client.recv(100) == b"reply"

    site.router.run_script("ip rule del priority 32767 iif servers")
    assert is_spoofing_blocked()
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert is_spoofing_blocked()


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


@pytest.mark.parametrize(("ttl", "size"), [(1, 10), (64, 1400)], ids=["ttl", "mtu"])
def test_a_spoofed_packet_causes_no_icmp_error(site: RoutedSite, ttl: int, size: int) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1; ip link set uplink mtu 1300")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    capture = open_socket(site.internet, socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.bind(("eth0", ETHER_TYPE_IPV4))
    errors = open_socket(site.servers, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    for receiver in (capture, errors):
        receiver.settimeout(TIMEOUT_SECONDS)
    for source in ("198.18.0.9", UDP_SERVER):
        sender = bind_socket(site.servers, source)
        sender.setsockopt(socket.SOL_IP, socket.IP_TTL, ttl)
        sender.sendto(bytes(size), (CLIENT_ADDRESSES[0], 9000))
    assert errors.recvfrom(2000)[1][0] == "198.51.100.1"
    bind_socket(site.servers, UDP_SERVER).sendto(b"routed", (CLIENT_ADDRESSES[0], 9000))
    assert capture.recv(2000).endswith(b"routed")

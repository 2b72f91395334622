"""deploy/router/tunnels after an edit, and on a router with its own settings. routed_site.py draws the network."""

import re
import socket
from pathlib import Path

import pytest
from linked_cluster import open_socket
from local_cluster import PROTECTED_PREFIXES, wait_until
from routed_site import (
    CLIENT_ADDRESSES,
    IPV6_SERVER,
    ROUTER_FILES,
    TCP_SERVER,
    TUNNEL_ADDRESSES,
    UDP_SERVER,
    RoutedSite,
)
from test_router_access import bind_socket, create_node, list_diverted_servers, open_tunnel_endpoint, receive_until

TIMEOUT_SECONDS = 10
TRACKER_ADDRESS = "192.0.2.11"


def write_edited_script(site: RoutedSite, **values: str) -> Path:
    text = (ROUTER_FILES / "tunnels").read_text()
    for name, value in values.items():
        text, match_count = re.subn(rf"(?m)^{name}=.*", f"{name}={value}", text)
        assert match_count == 1, name
    script = site.directory / "tunnels"
    script.write_text(text)
    return script


def assert_client_gets_session(site: RoutedSite) -> None:
    listener, client = (open_socket(host, socket.AF_INET, socket.SOCK_STREAM) for host in (site.servers, site.internet))
    listener.bind((TCP_SERVER, 7000))
    listener.listen()
    client.settimeout(TIMEOUT_SECONDS)
    client.connect((TCP_SERVER, 7000))
    wait_until(site.get_proofs)


def add_operator_filter(site: RoutedSite, direction: str, selector: str) -> None:
    site.router.run_script(f"""
        tc qdisc replace dev servers clsact
        tc filter add dev servers {direction} {selector} u32 match u32 0 0 flowid 1:7""")


@pytest.mark.parametrize(
    "wrong_values",
    [
        {"filter_tunnel_address": "192.0.2.220"},
        {"filter_tunnel_address": TUNNEL_ADDRESSES["tracker"], "tracker_tunnel_address": TUNNEL_ADDRESSES["filter"]},
        {"router_address": "203.0.113.1"},
        {"next_hop_mac": "02:00:00:00:00:09"},
    ],
    ids="+".join,
)
def test_create_applies_a_corrected_address(site: RoutedSite, wrong_values: dict[str, str]) -> None:
    site.router.run_command("bash", write_edited_script(site, **wrong_values), "create")
    site.deploy_seawall("observe")
    assert_client_gets_session(site)
    routes = site.router.run_command("ip", "route", "show", "type", "unreachable")
    assert [route.split()[1] for route in routes.splitlines()] == list(TUNNEL_ADDRESSES.values())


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


@pytest.mark.parametrize("verbs", [("restore",), ("create", "divert", "restore")], ids="+".join)
@pytest.mark.parametrize(("name", "value"), [("rule_priority", "900"), ("routing_table", "200")])
def test_restore_ends_a_diversion_from_before_an_edit(
    site: RoutedSite, name: str, value: str, verbs: tuple[str, ...]
) -> None:
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    for verb in verbs:
        site.router.run_command("bash", write_edited_script(site, **{name: value}), verb)
    assert list_diverted_servers(site) == []


@pytest.mark.parametrize(
    ("name", "value"), [("rule_priority", "900"), ("rule_priority", "1001"), ("routing_table", "200")]
)
def test_divert_replaces_the_rules_from_before_an_edit(site: RoutedSite, name: str, value: str) -> None:
    edited_script = write_edited_script(site, protected_prefixes=f"({UDP_SERVER}/32)", **{name: value})
    for script in (ROUTER_FILES / "tunnels", edited_script):
        for verb in ("create", "divert"):
            site.router.run_command("bash", script, verb)
    assert list_diverted_servers(site) == [UDP_SERVER]


def test_a_client_gets_a_session_beside_an_empty_ingress_qdisc(site: RoutedSite) -> None:
    site.router.run_script("tc qdisc add dev servers ingress")
    site.deploy_seawall("enforce")
    assert_client_gets_session(site)


@pytest.mark.parametrize("servers", [[UDP_SERVER], [UDP_SERVER, IPV6_SERVER]], ids=["ipv4", "both"])
def test_create_works_where_new_devices_have_no_ipv6(site: RoutedSite, servers: list[str]) -> None:
    site.router.run_script("sysctl -q net.ipv6.conf.default.disable_ipv6=1")
    for verb in ("create", "divert"):
        site.router.run_command("bash", write_edited_script(site, protected_prefixes=f"({' '.join(servers)})"), verb)
    assert list_diverted_servers(site) == servers
    assert "trackers" in site.router.run_command("tc", "filter", "show", "dev", "servers", "egress")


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


def test_an_uplink_that_appears_after_divert_is_diverted(site: RoutedSite) -> None:
    site.router.run_script("ip link set uplink down; ip link set uplink name late")
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    site.router.run_script(
        "ip link set late name uplink; ip link set uplink up; ip address replace 203.0.113.1/24 dev uplink"
    )
    assert UDP_SERVER in list_diverted_servers(site)

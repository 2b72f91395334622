"""`tunnels create` on routers with their own settings. routed_site.py draws the network."""

import json
import subprocess
from pathlib import Path

import pytest
from routed_site import IPV6_SERVER, ROUTER_FILES, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite
from router_setup import (
    assert_client_gets_session,
    create_node,
    list_diverted_servers,
    open_tunnel_endpoint,
    receive_until,
    write_edited_script,
)
from routing_daemons import start_frr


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


@pytest.mark.parametrize("servers", [[UDP_SERVER], [UDP_SERVER, IPV6_SERVER]], ids=["ipv4", "both"])
def test_create_works_where_new_devices_have_no_ipv6(site: RoutedSite, servers: list[str]) -> None:
    site.router.run_script("sysctl -q net.ipv6.conf.default.disable_ipv6=1")
    for verb in ("create", "divert"):
        site.router.run_command("bash", write_edited_script(site, protected_prefixes=f"({' '.join(servers)})"), verb)
    assert list_diverted_servers(site) == servers
    assert "trackers" in site.router.run_command("tc", "filter", "show", "dev", "servers", "egress")


def test_create_loses_no_packet_of_a_tunnel_from_commit_1fad856(site: RoutedSite) -> None:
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


def test_create_and_divert_succeed_in_a_user_namespace() -> None:
    """There the kernel may refuse nftables rules that modify a packet."""
    command = ["unshare", "--map-root-user", "--net"]
    if subprocess.run([*command, "true"]).returncode != 0:
        pytest.skip("user namespaces are disabled")
    script = """
        for name in uplink servers scrub; do ip link add $name up type veth peer name $name-peer; done
        ip address add 192.0.2.1/24 dev scrub
        "$0" create
        "$0" divert"""
    subprocess.run([*command, "bash", "-euc", script, ROUTER_FILES / "tunnels"], check=True, timeout=180)


def test_the_server_interface_is_not_promiscuous_and_can_join_a_bridge(site: RoutedSite) -> None:
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    (device,) = json.loads(site.router.run_command("ip", "-json", "-details", "link", "show", "servers"))
    assert device["promiscuity"] == 0
    site.router.run_script("ip link add switch type bridge; ip link set servers master switch")


@pytest.mark.parametrize("name", ["inet", "10g0"])
def test_create_accepts_an_interface_name_that_nftables_needs_quoted(site: RoutedSite, name: str) -> None:
    site.router.run_script(f"ip link set uplink down; ip link set uplink name {name} up")
    script = write_edited_script(site, uplink_interface=name)
    site.router.run_command("bash", script, "create")


def test_create_accepts_a_missing_node_interface(site: RoutedSite) -> None:
    site.router.run_script("ip link set scrub down; ip link set scrub name absent")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")


def test_create_adds_only_the_tunnels_and_the_ipv4_address_of_commit_1fad856(site: RoutedSite) -> None:
    def list_addresses() -> dict[str, list[str]]:
        devices = json.loads(site.router.run_command("ip", "-json", "address"))
        return {
            device["ifname"]: [entry["local"] for entry in device["addr_info"] if entry["family"] == "inet"]
            for device in devices
        }

    expected_addresses = list_addresses() | {"filters": ["169.254.0.1"], "trackers": []}
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert list_addresses() == expected_addresses


def test_divert_refuses_ipv6_prefixes_while_zebra_deletes_changed_routes(site: RoutedSite) -> None:
    start_frr(site.router, Path("/dev/null"), zebra_options=())
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    result = subprocess.run(site.router.wrap_command(ROUTER_FILES / "tunnels", "divert"), capture_output=True)
    assert result.returncode == 1
    assert b"add it to zebra_options" in result.stderr
    assert "to 198.51.100.0/24 iif uplink" not in site.router.run_command("ip", "rule")
    site.router.run_command("bash", write_edited_script(site, protected_prefixes="(198.51.100.0/24)"), "divert")
    assert "to 198.51.100.0/24 iif uplink" in site.router.run_command("ip", "rule")

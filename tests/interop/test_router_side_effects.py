"""What deploy/router/tunnels must leave unchanged on a router. routed_site.py draws the network."""

import json
import subprocess

import pytest
from routed_site import ROUTER_FILES, RoutedSite
from test_router_access import NODE_ADDRESS, bind_socket, create_node
from test_router_faults import open_filter_output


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


def test_create_adds_only_the_tunnels_and_the_ipv4_address_of_release_0_1_0(site: RoutedSite) -> None:
    def list_addresses() -> dict[str, list[str]]:
        devices = json.loads(site.router.run_command("ip", "-json", "address"))
        return {
            device["ifname"]: [entry["local"] for entry in device["addr_info"] if entry["family"] == "inet"]
            for device in devices
        }

    expected_addresses = list_addresses() | {"filters": ["169.254.0.1"], "trackers": []}
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert list_addresses() == expected_addresses


def test_the_server_interface_is_not_promiscuous_and_can_join_a_bridge(site: RoutedSite) -> None:
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    (device,) = json.loads(site.router.run_command("ip", "-json", "-details", "link", "show", "servers"))
    assert device["promiscuity"] == 0
    site.router.run_script("ip link add switch type bridge; ip link set servers master switch")


def test_a_packet_that_resembles_a_probe_keeps_its_source(site: RoutedSite) -> None:
    node = create_node(site)
    receiver = bind_socket(node, NODE_ADDRESS)
    open_filter_output(node)("198.51.100.99", receiver, bytes(8))
    assert receiver.recvfrom(100)[1] == ("198.51.100.99", 40000)

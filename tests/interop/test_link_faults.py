"""Faults of a node's network settings, behind BIRD. routed_site.py draws the network."""

import time

from local_cluster import wait_until
from paused_thread import pause_thread
from routed_site import SERVICES, TUNNEL_ADDRESSES, RoutedSite

OTHER_NODES = {"filter": {"192.0.2.22", "192.0.2.23"}, "tracker": {"192.0.2.12", "192.0.2.13"}}


def test_a_node_is_withdrawn_while_it_lacks_its_tunnel_address(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    for role, address in TUNNEL_ADDRESSES.items():
        site.hosts[f"{role}-1"].run_script(f"ip address del {address}/32 dev lo")
        wait_until(lambda role=role: site.get_next_hops(role) == OTHER_NODES[role])
        site.hosts[f"{role}-1"].run_script(f"ip address add {address}/32 dev lo")
        site.wait_until_routed()


def test_a_node_is_withdrawn_while_its_mtu_is_below_that_of_the_others(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    for role in TUNNEL_ADDRESSES:
        site.hosts[f"{role}-1"].run_script("ip link set eth0 mtu 1500")
        wait_until(lambda role=role: site.get_next_hops(role) == OTHER_NODES[role])
    for host in site.hosts.values():
        host.run_script("ip link set eth0 mtu 1500")
    site.wait_until_routed()


def test_a_filter_that_is_behind_stays_out_while_the_router_uses_cut_off_filters(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")

    def keeps_next_hops(expected: set[str]) -> bool:
        deadline = time.monotonic() + 1
        while site.get_next_hops("filter") == expected:
            if time.monotonic() > deadline:
                return True
        return False

    with pause_thread(site.get_nodes()["filter-1"]["pid"], "rule-compiler"):
        site.push_rules("enforce", SERVICES[:1])
        wait_until(lambda: site.get_nodes()["filter-1"]["state"] == "down")
        for name in ("filter-2", "filter-3"):
            site.hosts[name].run_script("""
                nft add table ip cut
                nft 'add chain ip cut input { type filter hook input priority 0; meta l4proto tcp drop; }'
                nft 'add chain ip cut output { type filter hook output priority 0; meta l4proto tcp drop; }'""")
        wait_until(lambda: keeps_next_hops({"192.0.2.122", "192.0.2.123"}))
        for name in ("filter-2", "filter-3"):
            site.hosts[name].run_script("ip link set eth0 down")
        wait_until(lambda: site.get_next_hops("filter") == {"192.0.2.121"})

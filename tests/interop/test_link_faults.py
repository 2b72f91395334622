"""Faults of a node's network settings, behind BIRD. routed_site.py draws the network."""

from local_cluster import wait_until
from routed_site import TUNNEL_ADDRESSES, RoutedSite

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

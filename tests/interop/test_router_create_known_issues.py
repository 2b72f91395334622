"""`tunnels create` with a missing interface or missing policy rules. routed_site.py draws the network."""

from routed_site import CLIENT_ADDRESSES, ROUTER_FILES, UDP_SERVER, RoutedSite
from test_router_access import bind_socket


def test_create_accepts_a_missing_node_interface(site: RoutedSite) -> None:
    site.router.run_script("ip link set scrub down; ip link set scrub name absent")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")


def test_create_keeps_the_strict_reverse_path_check_after_a_flush_of_policy_rules(site: RoutedSite) -> None:
    site.router.run_script("sysctl -q net.ipv4.conf.{all,servers}.rp_filter=1")
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    client = bind_socket(site.internet, CLIENT_ADDRESSES[0])

    def is_spoofing_blocked() -> bool:
        bind_socket(site.servers, "198.18.0.9").sendto(b"spoofed", client.getsockname())
        bind_socket(site.servers, UDP_SERVER).sendto(b"reply", client.getsockname())
        return client.recv(100) == b"reply"

    site.router.run_script("ip rule flush protocol 94")
    assert is_spoofing_blocked()
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert is_spoofing_blocked()

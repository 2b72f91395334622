"""What `seawall router-config` refuses, and what its routers do with the trackers' routes. A BIRD stands for a node."""

import re
from pathlib import Path

import pytest
from local_cluster import run_seawall, wait_until
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, RoutedSite
from router_setup import find_route
from routing_daemons import start_bird

NESTED_PREFIX = '[[protected]]\nprefix = "198.51.100.64/27"\nmode = "enforce"\n'
ROUTED_FILTER_SETTINGS = r'\g<0>\ninput_interface = "eth0"\nipv6_address = "2001:db8:f::21"'
PASSWORD = "p#1!$a;?{b}'|"
UPSTREAM_PREFIXES = {
    "198.51.100.21/32",
    "198.51.100.23/32",
    "198.51.100.24/32",
    "2001:db8:5ea::21/128",
    "2001:db8:5ea::23/128",
}
HEALTH, DIVERSION, BLACKHOLE = (f"bgp_community.add(({value}));" for value in ("64800, 1", "64800, 2", "65535, 666"))
CHANNELS = "".join(f"{name} {{ import all; export all; }};" for name in ("flow4", "flow6"))
NODE_CONFIG = """
    router id 192.0.2.111; flow4 table flows4; flow6 table flows6; protocol device {}
    protocol static { ipv4;
      route 192.0.2.200/32 unreachable { HEALTH bgp_next_hop = 192.0.2.111; };
      route 0.0.0.0/0 unreachable { HEALTH bgp_next_hop = 192.0.2.111; };
      route 198.18.0.2/32 unreachable { BLACKHOLE bgp_next_hop = 192.0.2.111; };
      route 198.51.100.21/32 unreachable { BLACKHOLE bgp_next_hop = 192.0.2.111; };
      route 198.51.100.24/32 unreachable { BLACKHOLE DIVERSION bgp_next_hop = 192.0.2.200; };
      route 198.51.100.22/32 unreachable { bgp_next_hop = 192.0.2.111; };
      route 198.51.100.20/32 unreachable { DIVERSION bgp_next_hop = 192.0.2.200; }; }
    protocol static { ipv6;
      route fd5e:a3a1:2::c000:2c8/128 unreachable { HEALTH bgp_next_hop = 2001:db8:f::21; };
      route 2001:db8:5ea::21/128 unreachable { BLACKHOLE bgp_next_hop = 100::1; };
      route 2001:db8:5ea::20/128 unreachable { DIVERSION bgp_next_hop = fd5e:a3a1:2::c000:2c8; }; }
    protocol static { flow4;
      route flow4 { dst 198.18.0.3/32; };
      route flow4 { dst 198.51.100.23/32; proto 17; sport 123, 1900..1901; length 400..65535; } { RATE }; }
    protocol static { flow6; route flow6 { dst 2001:db8:5ea::23/128; next header 17; sport 123; } { RATE }; }
    protocol bgp {
      local 192.0.2.111 as 64512; neighbor 192.0.2.1 as 64496; connect delay time 1; connect retry time 1;
      ipv4 { import none; export all; next hop keep; }; ipv6 { import none; export all; next hop keep; }; CHANNELS }"""
UPSTREAM_CONFIG = """
    router id 203.0.113.7; flow4 table flows4; flow6 table flows6; protocol device {}
    protocol bgp {
      local 203.0.113.7 as 64511; neighbor 203.0.113.1 as 64496; connect delay time 1; connect retry time 1;
      ipv4 { import all; export none; }; ipv6 { import all; export none; }; CHANNELS }"""


def start_neighbour(host: Namespace, name: str, template: str) -> Path:
    rate = "bgp_ext_community.add((generic, 0x80060000, 0x46160000));"
    values = {"HEALTH": HEALTH, "DIVERSION": DIVERSION, "BLACKHOLE": BLACKHOLE, "CHANNELS": CHANNELS, "RATE": rate}
    path = host.log_directory / f"{name}.conf"
    path.write_text(re.sub("|".join(values), lambda match: values[match[0]], template))
    control_socket = start_bird(host, path, name)
    wait_until(control_socket.exists)
    return control_socket


def connect_node(site: RoutedSite) -> Namespace:
    node = Namespace(site.directory, site.cleanup)
    site.router.connect_peer("node", node, ["192.0.2.111/24", "2001:db8:f::21/64"])
    site.router.run_script("ip link set node master scrub")
    return node


def read_upstream_routes(site: RoutedSite, control_socket: Path) -> str:
    return site.internet.run_command("birdc", "-s", control_socket, "show route all table all")


def list_upstream_prefixes(site: RoutedSite, control_socket: Path) -> set[str]:
    routes = read_upstream_routes(site, control_socket)
    return set(re.findall(r"^(?:flow\d \{ dst )?([0-9a-f.:]+/\d+)", routes, re.MULTILINE))


@pytest.mark.parametrize("site", ["bird", "frr"], indirect=True)
def test_router_applies_only_the_routes_inside_protected_prefixes(site: RoutedSite) -> None:
    site.router_settings += 'node_asn = 64512\nupstream_neighbours = [{ address = "203.0.113.7", asn = 64511 }]'
    site.prefix_settings, site.extra_rules = 'diversion = "on_demand"', NESTED_PREFIX
    site.create_cluster("enforce")
    if site.is_routed:
        site.edit_cluster_files('^role = "filter"$', ROUTED_FILTER_SETTINGS)
    site.write_router_config("--rules", site.cluster_directory / "rules.toml")
    node = connect_node(site)
    site.run_tunnels("create")
    site.start_routing_daemon()
    site.run_tunnels("divert")
    node_socket = start_neighbour(node, "node", NODE_CONFIG)
    upstream_socket = start_neighbour(site.internet, "upstream", UPSTREAM_CONFIG)

    def find_devices() -> dict[str, str]:
        servers = [f"198.51.100.{host}" for host in (20, 21, 22, 24, 70, 96)] + ["2001:db8:5ea::20", "2001:db8:5ea::21"]
        routes = (find_route(site, f"{server} from {CLIENT_ADDRESSES[':' in server]} iif uplink") for server in servers)
        return {
            server: re.sub(r"(?s).* dev (\S+).*", r"\1", route) for server, route in zip(servers, routes, strict=True)
        }

    wait_until(lambda: list_upstream_prefixes(site, upstream_socket) == UPSTREAM_PREFIXES)
    routes = read_upstream_routes(site, upstream_socket)
    assert "proto 17; sport 123,1900..1901; length 400..65535;" in routes
    assert (routes.count("(65535,666)"), routes.count("0x80060000, 0x46160000"), "64512" in routes) == (3, 2, False)
    filters = "scrub" if site.is_routed else "filters"
    direct = dict.fromkeys(find_devices(), "servers")
    diverted = dict.fromkeys(("198.51.100.20", "198.51.100.24", "198.51.100.70", "2001:db8:5ea::20"), filters)
    wait_until(lambda: find_devices() == direct | diverted)
    assert site.router.run_command("ip", "route", "show", "default") == ""
    assert " dev servers " in find_route(site, "198.51.100.20")  # The path of accepted packets.

    node.run_command("birdc", "-s", node_socket, "disable all")
    wait_until(lambda: not list_upstream_prefixes(site, upstream_socket))
    wait_until(lambda: find_devices() | {"198.51.100.70": "servers"} == direct)
    assert find_devices()["198.51.100.70"] != "servers"

    rules_path = site.cluster_directory / "rules.toml"
    rules_path.write_text(rules_path.read_text().replace(site.prefix_settings, ""))
    site.write_router_config("--rules", rules_path)
    (site.router_directory / "tunnels.local").write_text("\ufeffrule_priority=900\r\n")
    site.run_tunnels("divert")
    assert site.router.run_command("ip", "rule", "list", "priority", 900).count("lookup 100") == 4
    assert "servers" not in find_devices().values()


@pytest.mark.parametrize("site", ["bird", "frr"], indirect=True)
def test_router_reaches_a_multihop_neighbour_that_requires_a_password(site: RoutedSite) -> None:
    options = 'multihop = 3, local_address = "100.64.9.1", password_file = "a.password"'
    neighbour = f'{{ address = "198.18.9.7", asn = 64511, {options} }}'
    site.router_settings += f"node_asn = 64512\nupstream_neighbours = [{neighbour}]"
    site.create_cluster("enforce")
    if site.is_routed:
        site.edit_cluster_files('^role = "filter"$', ROUTED_FILTER_SETTINGS)
    rules = ("--rules", site.cluster_directory / "rules.toml")
    password_path = site.cluster_directory / "secrets/a.password"
    for content, mode, message in ((PASSWORD, 0o644, "chmod 600"), ('a";b', 0o600, "without a space, a double quote")):
        password_path.write_text(content)
        password_path.chmod(mode)
        arguments = (
            "router-config",
            site.router_directory,
            "--format=bird",
            "--cluster",
            site.cluster_directory,
            *rules,
        )
        errors = run_seawall(*arguments, expected_exit_code=1).stderr
        assert message in errors
        assert content not in errors
    password_path.write_text(f"\ufeff{PASSWORD}\r\n")
    site.write_router_config(*rules)
    paths = [path for path in site.router_directory.iterdir() if PASSWORD in path.read_text()]
    assert [path.stat().st_mode & 0o777 for path in paths] == [0o600]

    node = connect_node(site)
    site.router.run_script("ip address add 100.64.9.1/32 dev lo; ip route add 198.18.9.7 via 203.0.113.7")
    site.internet.run_script("ip address add 198.18.9.7/32 dev lo; ip route add 100.64.9.1 via 203.0.113.1")
    site.run_tunnels("create")
    site.start_routing_daemon()
    start_neighbour(node, "node", NODE_CONFIG)
    config = UPSTREAM_CONFIG.replace("local 203.0.113.7", f'multihop; password "{PASSWORD}"; local 198.18.9.7')
    upstream_socket = start_neighbour(site.internet, "upstream", config.replace("203.0.113.1 ", "100.64.9.1 "))
    wait_until(lambda: list_upstream_prefixes(site, upstream_socket) == UPSTREAM_PREFIXES)


@pytest.mark.parametrize(
    ("daemon", "pattern", "replacement", "message"),
    [
        ("frr", "^$", "", "router 192.0.2.1 needs an `asn`"),
        ("bird", "^server_interfaces.*", "", "must name the router's interfaces"),
        ("bird", "'servers'", "'uplink'", "uplink_interfaces already lists this interface"),
        ("bird", "'servers'", "'$(reboot)'", "an interface name is 1 to 15 letters"),
        ("bird", "^node_interfaces", r"node_asn = 5\n\g<0>", "this key needs `asn`"),
        ("bird", "192.0.2.121:3784", "192.0.2.21:3785", "a router needs two IPv4 addresses"),
        ("bird", '^name = "filter-2"', r'\g<0>\ninput_interface = "eth0"', "filter-1 and filter-2 need the same"),
        ("bird", '^role = "filter"', r'\g<0>\ninput_interface = "eth0"', "filter-1 needs an ipv6_address"),
    ],
)
def test_unusable_cluster_file_is_refused(
    site: RoutedSite, daemon: str, pattern: str, replacement: str, message: str
) -> None:
    site.create_cluster("enforce")
    site.edit_cluster_files(pattern, replacement)
    arguments = (
        "--format",
        daemon,
        "--cluster",
        site.cluster_directory,
        "--rules",
        site.cluster_directory / "rules.toml",
    )
    assert message in run_seawall("router-config", site.router_directory, *arguments, expected_exit_code=1).stderr
    assert not site.router_directory.exists()

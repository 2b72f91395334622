"""`tunnels divert` and `tunnels restore`, also after edits. routed_site.py draws the network."""

import re
import subprocess

import pytest
from local_cluster import wait_until
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, ROUTER_FILES, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite
from router_setup import (
    LINK_ADDRESS,
    add_link,
    bind_socket,
    create_node,
    find_route,
    list_diverted_servers,
    open_tunnel_endpoint,
    receive_until,
    write_edited_script,
)

WIDE_PREFIXES = "198.51.100.0/24 2001:db8:5ea::/48"  # As in deploy/router/tunnels.
NARROW_PREFIXES = "198.51.100.128/25 2001:db8:5ea:1::/64"  # They contain no server.


def test_restore_ends_every_diversion_and_may_be_repeated(site: RoutedSite) -> None:
    def count_diversions() -> int:
        return sum(site.router.run_command("ip", family, "rule").count("lookup 100") for family in ("-4", "-6"))

    script = ROUTER_FILES / "tunnels"
    edited_script = site.directory / "tunnels"
    edited_script.write_text(script.read_text().replace("(198.51.100.0/24 ", "(198.19.0.0/24 "))
    site.router.run_script("ip rule add priority 1000 to 192.0.2.0/24 lookup 7")
    for path, verb, expected_count in (
        (script, "divert", 2),
        (edited_script, "restore", 0),
        (script, "restore", 0),
        (script, "divert", 2),
        (script, "divert", 2),
        (edited_script, "divert", 2),
        (script, "restore", 0),
    ):
        site.router.run_command("bash", path, verb)
        assert count_diversions() == expected_count
    assert "lookup 7" in site.router.run_command("ip", "rule")


def test_diverted_traffic_is_discarded_until_the_tunnel_device_is_up_again(site: RoutedSite) -> None:
    filter_socket = open_tunnel_endpoint(site, create_node(site), "filter")
    site.start_routing_daemon()
    site.router.run_command(ROUTER_FILES / "tunnels", "divert")
    for client, server in zip(CLIENT_ADDRESSES, (UDP_SERVER, IPV6_SERVER), strict=True):
        selector = f"{server} from {client} iif uplink"
        site.router.run_script("ip link set filters down")
        assert find_route(site, selector) == "discarded\n"
        site.router.run_script("ip link set filters up")
        wait_until(lambda selector=selector: "dev filters" in find_route(site, selector))
        bind_socket(site.internet, client).sendto(server.encode(), (server, 9000))
        receive_until(filter_socket, server.encode())


def test_tunnel_packets_are_discarded_while_bird_is_stopped(site: RoutedSite) -> None:
    """nftables discards the packets that follow the filters' route over `scrub`; test_return_paths.py sends one."""
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    assert find_route(site, TUNNEL_ADDRESSES["tracker"]) == "discarded\n"
    assert find_route(site, TUNNEL_ADDRESSES["filter"]).startswith(f"{TUNNEL_ADDRESSES['filter']} dev scrub ")
    site.router.run_script("ip link set scrub down")
    assert [find_route(site, address) for address in TUNNEL_ADDRESSES.values()] == ["discarded\n"] * 2


def divert_prefixes(site: RoutedSite, prefixes: str) -> None:
    script = site.directory / "tunnels"
    script.write_text((ROUTER_FILES / "tunnels").read_text().replace(WIDE_PREFIXES, prefixes))
    for verb in ("create", "divert"):
        site.router.run_command("bash", script, verb)


def test_divert_applies_every_edit_of_the_prefixes(site: RoutedSite) -> None:
    site.start_routing_daemon()
    for prefixes, expected_servers in (
        (NARROW_PREFIXES, []),
        (WIDE_PREFIXES, [UDP_SERVER, IPV6_SERVER]),
        (f"{UDP_SERVER}/32", [UDP_SERVER]),
        ("2001:DB8:05EA:0::/48 2001:db8:5ea::/48", [IPV6_SERVER]),
    ):
        divert_prefixes(site, prefixes)
        assert list_diverted_servers(site) == expected_servers, prefixes


def test_nested_prefixes_may_be_listed_in_any_order(site: RoutedSite) -> None:
    site.start_routing_daemon()
    for prefixes in (f"{NARROW_PREFIXES} {WIDE_PREFIXES}", f"{WIDE_PREFIXES} {NARROW_PREFIXES}"):
        divert_prefixes(site, prefixes)
        assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]
        firewall_rules = site.router.run_command("nft", "list", "table", "inet", "seawall")
        assert all(prefix in firewall_rules for prefix in WIDE_PREFIXES.split())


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


def test_an_uplink_that_appears_after_divert_is_diverted(site: RoutedSite) -> None:
    site.router.run_script("ip link set uplink down; ip link set uplink name late")
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    site.router.run_script(
        "ip link set late name uplink; ip link set uplink up; ip address replace 203.0.113.1/24 dev uplink"
    )
    assert UDP_SERVER in list_diverted_servers(site)


def test_a_rule_without_a_priority_between_create_and_divert_bypasses_no_filter(site: RoutedSite) -> None:
    site.router.run_command(ROUTER_FILES / "tunnels", "create")
    site.router.run_script("for family in -4 -6; do ip $family rule add iif uplink lookup main; done")
    site.router.run_command(ROUTER_FILES / "tunnels", "divert")
    assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]


@pytest.mark.parametrize(
    "old_values", [{"routing_table": "200"}, {"protected_prefixes": f"({UDP_SERVER})"}], ids="".join
)
def test_divert_without_create_bypasses_no_filter_after_an_edit(site: RoutedSite, old_values: dict[str, str]) -> None:
    site.router.run_script("sysctl -q net.ipv6.conf.default.disable_ipv6=1")
    for verb in ("create", "divert"):
        site.router.run_command("bash", write_edited_script(site, **old_values), verb)
    site.router.run_command(ROUTER_FILES / "tunnels", "divert")
    assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]
    site.router.run_script("ip link set filters down")
    site.router.run_command("bash", write_edited_script(site, routing_table="300"), "divert")
    for client, server in zip(CLIENT_ADDRESSES, (UDP_SERVER, IPV6_SERVER), strict=True):
        assert find_route(site, f"{server} from {client} iif uplink") == "discarded\n"


def test_divert_deletes_an_earlier_rule_with_an_altname(site: RoutedSite) -> None:
    # Commit 1fad856 adds this rule with uplink_interface=wan. protected_prefixes no longer has its prefix.
    site.router.run_script("""
        ip link property add dev uplink altname wan
        ip rule add priority 1000 iif wan to 100.64.0.0/24 lookup 100""")
    script = write_edited_script(site, uplink_interface="wan")
    for action in ("create", "divert"):
        site.router.run_command("bash", script, action)
    rules = site.router.run_command("ip", "rule", "list")
    assert "198.51.100.0/24" in rules
    assert "100.64.0.0/24" not in rules


@pytest.mark.parametrize("settings", [["(uplink transit)"], ["uplink", "transit"]], ids=["list", "two_copies"])
def test_every_uplink_is_diverted_and_admits_no_protected_source(site: RoutedSite, settings: list[str]) -> None:
    transit = add_link(site, "transit")
    site.router.run_script(f"ip route add 100.65.0.9 via {UDP_SERVER}")
    site.servers.run_script("ip address add 100.65.0.9/32 dev eth0")
    for setting in settings:
        for verb in ("create", "divert"):
            site.router.run_command("bash", write_edited_script(site, uplink_interface=setting), verb)
    receiver = bind_socket(site.servers, "100.65.0.9")
    for name, host, address in (("uplink", site.internet, CLIENT_ADDRESSES[0]), ("transit", transit, LINK_ADDRESS)):
        assert "dev filters" in find_route(site, f"{UDP_SERVER} from {address} iif {name}")
        bind_socket(host, "198.51.100.99").sendto(b"forged", receiver.getsockname())
        bind_socket(host, address).sendto(b"routed", receiver.getsockname())
        assert receiver.recv(100) == b"routed"
    site.router.run_command(ROUTER_FILES / "tunnels", "restore")
    assert " to " not in site.router.run_command("ip", "rule")


def test_divert_takes_over_the_rules_of_commit_6a3d1eb(site: RoutedSite) -> None:
    site.router.run_script("ip rule add priority 900 iif uplink to 198.51.100.0/24 lookup 200 protocol 94")
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]
    assert "lookup 200" not in site.router.run_command("ip", "rule")


@pytest.mark.parametrize(
    ("values", "arguments"),
    [({}, ["restore", "198.51.100.0/24"]), ({}, ["Restore"]), ({}, []), ({"server_interface": "uplink"}, ["divert"])],
)
def test_an_invalid_call_changes_nothing(site: RoutedSite, values: dict[str, str], arguments: list[str]) -> None:
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    command = site.router.wrap_command("bash", write_edited_script(site, **values), *arguments)
    assert subprocess.run(command, timeout=60).returncode == 2
    assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]


def test_a_flush_of_nftables_ends_no_diversion(site: RoutedSite) -> None:
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    site.router.run_script("nft flush ruleset")
    assert list_diverted_servers(site) == [UDP_SERVER, IPV6_SERVER]


def test_systemd_networkd_deletes_no_rule_or_route_of_the_script(site: RoutedSite) -> None:
    def list_routing() -> list[str]:
        script = "for family in -4 -6; do ip $family rule; ip $family route show table 100; done; ip route"
        return sorted(site.router.run_command("sh", "-c", script).splitlines())

    create_node(site)
    site.router.run_script("sysctl -q net.ipv4.conf.all.rp_filter=1; ip route flush 198.18.0.0/15")
    for verb in ("create", "divert"):
        site.router.run_command(ROUTER_FILES / "tunnels", verb)
    expected_routing = list_routing()
    site.router.run_script("ip rule add priority 77 lookup 77; ip route add blackhole 100.77.0.0/16")
    script = """
        mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /etc/systemd; mount -t sysfs sysfs /sys
        mkdir -p /run/systemd /run/udev/data /etc/systemd/network
        for index in $(cat /sys/class/net/*/ifindex); do echo I:1 >/run/udev/data/n$index; done
        for link in uplink=203.0.113.1 servers=198.51.100.1 scrub=192.0.2.1; do
          printf '[Match]\\nName=%s\\n[Network]\\nAddress=%s/24\\n' ${link/=/ } >/etc/systemd/network/${link%=*}.network
        done
        exec /lib/systemd/systemd-networkd"""
    site.router.start_process("networkd", "unshare", "--mount", "bash", "-ec", script, SYSTEMD_LOG_TARGET="console")
    wait_until(lambda: not re.search("lookup 77|100.77", "".join(list_routing())))
    assert list_routing() == expected_routing
    assert "trackers" in site.router.run_command("tc", "filter", "show", "dev", "servers", "egress")


def test_bird_restores_deleted_routes_to_the_nodes(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    site.router.run_script("ip route flush protocol bird")
    wait_until(lambda: site.get_next_hops("filter"), timeout_seconds=5)

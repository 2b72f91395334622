"""Announcements beside crashes, partitions and the router's own routes. routed_site.py draws the network."""

import contextlib
import json
import os
import re
import signal
import time

import pytest
import routed_site
from local_cluster import pause_process, wait_until
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, TCP_SERVER, UDP_SERVER, RoutedSite
from router_setup import bind_socket, find_route
from routing_daemons import run_vtysh, start_bird
from test_upstream import CAPACITY, ECHO_PORT, Players, list_active, run_json
from upstream_provider import ROUTER_SETTINGS, Provider

PREFIX = "198.51.100.0/24"
TRACKER_NAMES = ("tracker-1", "tracker-2", "tracker-3")
CUT_FROM_NODES_SCRIPT = (
    "ip rule add priority 1 to 192.0.2.1 lookup main; ip rule add priority 2 to 192.0.2.0/24 blackhole"
)


def deploy_on_demand_site(site: RoutedSite, router_settings: str = "") -> Provider:
    site.router_settings = f"{ROUTER_SETTINGS}\n{router_settings}"
    site.prefix_settings = 'diversion = "on_demand"\nblackhole = true'
    site.bfd_interval = "300ms"
    provider = Provider(site.internet, CAPACITY)
    site.deploy_seawall("enforce")
    wait_until(provider.is_connected)
    return provider


def find_inbound_route(site: RoutedSite, server: str) -> str:
    return find_route(site, f"{server} from {CLIENT_ADDRESSES[':' in server]} iif uplink")


def is_diverted(site: RoutedSite, server: str) -> bool:
    return ("dev scrub" if site.is_routed else "dev filters") in find_inbound_route(site, server)


def configure_frr(site: RoutedSite, *lines: str) -> None:
    run_vtysh(site.router, *(part for line in ("configure", *lines) for part in ("-c", line)))


def check_durability(site: RoutedSite) -> None:
    def read_end_reasons(address: str) -> list[str]:
        paths = (next(site.cluster_directory.glob(f"**/data/{name}/announcements")) for name in TRACKER_NAMES)
        records = (record for path in paths for record in json.loads(path.read_text()))
        return [record["end_reason"] for record in records if record["match"]["destination"] == address]

    for address in ("198.51.100.90/32", "198.51.100.91/32"):
        reply = run_json(site, "upstream", "announce", "blackhole", address)
        assert reply["missing_voter_count"] == 0 and read_end_reasons(address) == [""] * 3
        site.run_seawall("upstream", "withdraw", reply["announcements"][0]["id"])
        assert read_end_reasons(address) == ["it was withdrawn by command"] * 3


def check_fragment_rule(site: RoutedSite, provider: Provider) -> None:
    """The rule drops the later fragments, so the filter holds the first, and the mirror sees none."""
    address = "203.0.113.9"  # The provider's rules see only forwarded packets as fragments.
    client = bind_socket(site.add_client_host(address), address)
    server = bind_socket(site.servers, UDP_SERVER, ECHO_PORT)
    server.settimeout(0.1)

    def exchange_datagram(size: int) -> bool:
        client.sendto(bytes(size), server.getsockname())
        with contextlib.suppress(TimeoutError):
            data, source = server.recvfrom(size)
            server.sendto(data[:64], source)
            return len(data) == size
        return False

    site.run_seawall("rules", "add-server", UDP_SERVER, f"udp/{ECHO_PORT}")
    wait_until(lambda: exchange_datagram(64) and site.get_proofs([address]))
    site.run_seawall("upstream", "announce", "flowspec", UDP_SERVER, "--protocol=udp", "--fragment", "--rate=0")
    wait_until(lambda: any("fragment" in text for text in provider.get_announcements()))
    wait_until(lambda: exchange_datagram(2000))
    wait_until(lambda: any("src 0.0.0.0/1;" in text for text in provider.get_announcements()))
    site.run_seawall("upstream", "withdraw", *(rule["id"] for rule in list_active(site, "flowspec")))


def check_cut_tracker(site: RoutedSite, provider: Provider) -> None:
    site.run_seawall("upstream", "announce", "flowspec", TCP_SERVER, "--protocol=udp", "--port=9001", "--rate=0")
    rules = wait_until(lambda: {text for text in provider.get_announcements() if "dport 9001" in text})
    site.hosts["tracker-3"].run_script(CUT_FROM_NODES_SCRIPT)
    site.run_seawall("rules", "add-server", TCP_SERVER, "udp/9001")
    wait_until(lambda: not rules & provider.get_announcements())


def check_lost_quorum(site: RoutedSite, provider: Provider) -> None:
    """The last tracker keeps its rules, because the filters have no quorum either. Call it after check_cut_tracker."""
    site.run_seawall("upstream", "announce", "flowspec", UDP_SERVER, "--protocol=gre")
    rules = wait_until(provider.get_announcements)
    state_count = len(provider.history)
    site.hosts["tracker-2"].run_script("ip link set eth0 down")
    (diversion,) = run_json(site, "divert", "198.51.100.92", "--for=6s")["announcements"]
    wait_until(lambda: diversion["id"] not in [entry["id"] for entry in list_active(site, "diversion")])
    assert provider.get_announcements() == rules and len(provider.history) == state_count


def test_commands_are_durable_and_a_cut_tracker_keeps_no_rule(site: RoutedSite) -> None:
    site.extra_rules = '[[protected]]\nprefix = "198.51.100.240/28"\ndiversion = "always"\n'
    provider = deploy_on_demand_site(site)
    assert not is_diverted(site, TCP_SERVER)
    site.run_seawall("divert", PREFIX)
    wait_until(lambda: all(is_diverted(site, f"198.51.100.{index}") for index in (10, 130, 200, 230, 250)))
    check_durability(site)
    check_fragment_rule(site, provider)
    check_cut_tracker(site, provider)
    check_lost_quorum(site, provider)


def test_a_withdrawal_reaches_a_voter_that_only_the_operator_reaches(site: RoutedSite) -> None:
    provider = deploy_on_demand_site(site)
    (blackhole,) = run_json(site, "upstream", "announce", "blackhole", TCP_SERVER)["announcements"]
    wait_until(provider.get_announcements)
    for name in TRACKER_NAMES[:2]:
        site.hosts[name].run_script(CUT_FROM_NODES_SCRIPT)
    assert run_json(site, "upstream", "withdraw", blackhole["id"])["missing_voter_count"] == 0
    wait_until(lambda: not provider.get_announcements())


@pytest.mark.parametrize("site", ["frr"], indirect=True)
def test_frr_passes_the_largest_rules_and_diverts_a_prefix_that_it_originates(site: RoutedSite) -> None:
    provider = deploy_on_demand_site(site)
    configure_frr(site, "router bgp 64496", "address-family ipv4 unicast", f"network {PREFIX}")
    site.run_seawall("divert", PREFIX)
    wait_until(lambda: is_diverted(site, UDP_SERVER))
    ports = ("--port=0-9,20000-20009,30000-30009", "--source-port=1-9,19,30000-30009")
    for arguments in (
        (TCP_SERVER, "--protocol=icmp"),
        (TCP_SERVER, "--protocol=udp", *ports, "--min-length=300"),
        (IPV6_SERVER, "--protocol=udp", *ports),
    ):
        site.run_seawall("upstream", "announce", "flowspec", *arguments)
    wait_until(lambda: len(provider.get_announcements()) == 3)
    assert f"dst {TCP_SERVER}/32; proto 1; icmp type 0..2,4..10,13..255;" in provider.get_announcements()
    assert is_diverted(site, UDP_SERVER) and "Bad flowspec" not in (site.directory / "bgpd.log").read_text()


def pause_filters(site: RoutedSite) -> None:
    for node in site.get_nodes().values():
        if node["role"] == "filter":
            pause_process(node["pid"])
            site.cleanup.callback(os.kill, node["pid"], signal.SIGCONT)
    wait_until(lambda: not site.get_next_hops("filter"))


@pytest.mark.parametrize("site", ["bird"], indirect=True)
def test_bird_drops_a_diverted_address_without_a_routed_filter(
    site: RoutedSite, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(routed_site, "PROTECTED_PREFIXES", (PREFIX,))
    site.is_routed = True
    deploy_on_demand_site(site, 'health_routes = "static"')
    site.run_seawall("divert", UDP_SERVER)
    wait_until(lambda: is_diverted(site, UDP_SERVER))
    pause_filters(site)
    wait_until(lambda: not is_diverted(site, UDP_SERVER))
    assert find_inbound_route(site, UDP_SERVER) == "discarded\n"


@pytest.mark.parametrize("site", ["frr"], indirect=True)
def test_frr_never_passes_a_diverted_address_without_a_filter(site: RoutedSite) -> None:
    deploy_on_demand_site(site)
    servers = (UDP_SERVER, IPV6_SERVER)
    for server in servers:
        site.run_seawall("divert", server)
    wait_until(lambda: all(is_diverted(site, server) for server in servers))
    # The deletion needs two changes 50 ms apart, so its precondition is checked too.
    (route,) = json.loads(run_vtysh(site.router, "-c", "show ip route table 100 json"))[f"{UDP_SERVER}/32"]
    assert " proto static " in site.router.run_command("ip", "route", "show", route["nexthops"][0]["ip"])
    pause_filters(site)
    wait_until(lambda: all(find_inbound_route(site, server) == "discarded\n" for server in servers))
    assert not re.search(rf"Deleted {UDP_SERVER} .*table 100", (site.directory / "routes.log").read_text())


@pytest.mark.xfail(raises=AssertionError, reason="FRR leaves the diversion in its table when another path is the best")
@pytest.mark.parametrize("site", ["frr"], indirect=True)
def test_frr_ends_the_diversion_of_an_address_that_it_learns_by_bgp(site: RoutedSite) -> None:
    address = "198.51.100.200"
    deploy_on_demand_site(site)
    path = site.directory / "hypervisor.conf"
    path.write_text(f"""
        router id 100.64.2.2; protocol device {{}} protocol static {{ ipv4; route {address}/32 blackhole; }}
        protocol bgp {{
          local 100.64.2.2 as 65001; neighbor 100.64.2.1 as 64496; connect delay time 1;
          ipv4 {{ import none; export all; }};
        }}""")
    configure_frr(
        *(site, "route-map all permit 10", "exit", "router bgp 64496", "neighbor 100.64.2.2 remote-as 65001"),
        *("address-family ipv4 unicast", "neighbor 100.64.2.2 route-map all in"),
    )
    start_bird(site.servers, path, "hypervisor")
    wait_until(lambda: site.router.run_command("ip", "route", "show", address))
    site.run_seawall("divert", address)
    wait_until(lambda: is_diverted(site, address))
    site.run_seawall("upstream", "withdraw", "--all")
    wait_until(lambda: not is_diverted(site, address), timeout_seconds=3)


@pytest.mark.parametrize("site", ["frr"], indirect=True)
def test_an_arp_flush_at_a_routed_filter_loses_no_packet(site: RoutedSite) -> None:
    site.bfd_interval = "300ms"
    site.deploy_seawall("enforce")
    site.push_rules("enforce", [f"udp/{ECHO_PORT}"])
    players = Players(site)
    players.wait_until_established()
    start_time = time.monotonic()
    for index in (1, 2, 3):
        site.hosts[f"filter-{index}"].run_script("ip neigh flush all")
        time.sleep(0.3)
    assert players.list_loss_times(start_time) == []

"""The announcements of `seawall router-config --anycast`, as a BGP neighbour receives them."""

import os
import re
import signal

from local_cluster import wait_until
from routed_site import RoutedSite

PREFERRED = {"198.51.100.0/25", "198.51.100.128/25", "2001:db8:5ea::/49", "2001:db8:5ea:8000::/49"}
BACKUP = {"198.51.100.0/24", "2001:db8:5ea::/48"}
NEIGHBOUR_CONFIGURATION = """
    router id 203.0.113.7;
    protocol device {}
    protocol bgp {
      local 203.0.113.7 as 64511;
      neighbor 203.0.113.1 as 64496;
      passive;
      ipv4 { import all; export none; };
      ipv6 { import all; export none; };
    }"""


def test_a_site_announces_by_the_health_of_its_filters(site: RoutedSite) -> None:
    site.router_settings = """asn = 64496
        health_routes = "static"
        upstream_neighbours = [{ address = "203.0.113.7", asn = 64511 }]"""
    site.deploy_seawall("enforce")
    (site.directory / "neighbour.conf").write_text(NEIGHBOUR_CONFIGURATION)
    neighbour_socket = site.directory / "neighbour.socket"
    site.internet.start_process("neighbour", "bird", "-f", "-c", "neighbour.conf", "-s", neighbour_socket.name)
    wait_until(neighbour_socket.exists)
    site.write_router_config("--anycast")
    assert "Reconfigur" in site.router.run_command("birdc", "-s", site.directory / "bird.socket", "configure")

    def list_received_prefixes() -> set[str]:
        routes = site.internet.run_command("birdc", "-s", neighbour_socket, "show route")
        return set(re.findall(r"^(\S+/\d+) ", routes, re.MULTILINE))

    wait_until(lambda: list_received_prefixes() == PREFERRED | BACKUP)
    pids = {name: node["pid"] for name, node in site.get_nodes().items()}

    def send_signal(number: signal.Signals, *names: str) -> None:
        for name in names:
            os.kill(pids[name], number)

    site.cleanup.callback(send_signal, signal.SIGCONT, *pids)
    # A site that is cut off hears one voter.
    send_signal(signal.SIGSTOP, "tracker-2", "tracker-3")
    wait_until(lambda: list_received_prefixes() == BACKUP)
    send_signal(signal.SIGSTOP, "filter-1", "filter-2", "filter-3")
    wait_until(lambda: not list_received_prefixes())
    send_signal(signal.SIGCONT, *pids)
    wait_until(lambda: list_received_prefixes() == PREFERRED | BACKUP)

"""A RoutedSite with two uplinks and two server links, whose nodes speak BGP.

UDP_SERVER is behind the second uplink, and TCP_SERVER on the second server link. Under FRR the filters have no tunnel.
"""

import contextlib
from pathlib import Path

from routed_site import CLIENT_ADDRESSES, TCP_SERVER, UDP_SERVER, RoutedSite

ROUTER_ASN = 64496


class WideSite(RoutedSite):
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack, daemon: str) -> None:
        super().__init__(directory, cleanup)
        self.daemon = daemon
        self.is_routed = daemon == "frr"
        self.router_settings = f"asn = {ROUTER_ASN}\n"
        for kind, host, network in (("uplink", self.internet, "100.64.1"), ("server", self.servers, "100.64.2")):
            name = f"{kind}2"
            self.interfaces[kind].append(name)
            self.router.run_script(f"""
                ip link add {name} up type veth peer eth1 netns {host.pid}; ethtool -K {name} tx off
                ip address add {network}.1/24 dev {name}""")
            host.run_script(f"ip address add {network}.2/24 dev eth1; ip link set eth1 up; ethtool -K eth1 tx off")
        self.internet.run_script(f"ip route add {UDP_SERVER} via 100.64.1.1 src {CLIENT_ADDRESSES[0]}")
        self.router.run_script(f"ip route add {TCP_SERVER} via 100.64.2.2; ip address add 2001:db8:f::1/64 dev scrub")
        self.servers.run_script(f"""
            ip rule add from {TCP_SERVER} lookup 7
            ip route add default via 100.64.2.1 table 7""")

    def prepare_host(self, name: str, role: str, address: str) -> None:
        if not self.is_routed or role != "filter":
            return
        ipv6_address = f"2001:db8:f::{address.rpartition('.')[2]}"
        self.hosts[name].run_script(f"ip address add {ipv6_address}/64 dev eth0")
        self.router.run_script(f"ethtool -K {name} gro on")  # A veth receives what XDP sends only while GRO is on.
        settings = f'input_interface = "eth0"\nipv6_address = "{ipv6_address}"'
        self.edit_cluster_files(rf'^name = "{name}"$', rf"\g<0>\n{settings}")

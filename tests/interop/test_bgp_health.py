"""Nodes that announce their health by BGP, behind each routing daemon. wide_site.py describes the network."""

import os
import select
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import pause_process, wait_until
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, UDP_SERVER, RoutedSite
from router_setup import bind_socket

OTHER_FILTERS = {"192.0.2.22", "192.0.2.23"}
FLOW_COUNT = 20


def find_speaker(pid: int) -> int:
    (child,) = (child for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split())
    return int(child)


def is_running(pid: int) -> bool:
    return Path(f"/proc/{pid}/exe").exists()


def assert_drain_loses_no_packet(site: RoutedSite) -> None:
    """Sends over IPv4 and IPv6, one packet at a time, while each filter is drained and resumed."""
    paths = []
    for client, server in zip(CLIENT_ADDRESSES, (UDP_SERVER, IPV6_SERVER), strict=True):
        receiver = bind_socket(site.servers, server, 7001)
        paths += [(bind_socket(site.internet, client), receiver) for _ in range(FLOW_COUNT)]

    def send_round() -> None:
        for sender, receiver in paths:
            sender.sendto(b"packet", receiver.getsockname())
            assert select.select([receiver], [], [], 10)[0], f"a packet to {receiver.getsockname()} is lost"
            receiver.recv(100, socket.MSG_DONTWAIT)

    def drain_filters() -> None:
        for name in ("filter-1", "filter-2", "filter-3"):
            site.run_seawall("drain", name)
            site.run_seawall("drain", name, "--resume")
            site.wait_until_routed()

    send_round()
    with ThreadPoolExecutor(1) as executor:
        drains = executor.submit(drain_filters)
        while not drains.done():
            send_round()
        drains.result()
    assert all(
        node["counters"]["packets_forwarded"] > 0 for node in site.get_nodes().values() if node["role"] == "filter"
    )


@pytest.mark.parametrize("site", ["bird", "frr"], indirect=True)
def test_a_router_has_routes_only_to_healthy_nodes(site: RoutedSite) -> None:
    site.bfd_interval = "100ms"
    site.router_settings += "node_asn = 64512" if site.daemon == "frr" else ""  # test_real_clients.py has its iBGP.
    site.deploy_seawall("observe")
    assert_drain_loses_no_packet(site)
    pids = {name: node["pid"] for name, node in site.get_nodes().items()}

    def resume_nodes() -> None:
        for pid in pids.values():
            os.kill(pid, signal.SIGCONT)

    def count_sessions_down() -> int:
        return site.get_nodes()["filter-1"]["counters"]["bgp_sessions_down"]

    site.cleanup.callback(resume_nodes)
    # A hung node's speaker keeps running, and would have connected again within 1 s.
    speaker = find_speaker(pids["filter-1"])
    pause_process(pids["filter-1"])
    wait_until(lambda: site.get_next_hops("filter") == OTHER_FILTERS)
    for _ in range(20):
        time.sleep(0.1)
        assert not site.get_next_hops("filter") & {"192.0.2.21", "192.0.2.121"}
    assert is_running(speaker)
    resume_nodes()
    site.wait_until_routed()

    os.kill(speaker, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{speaker}").exists())
    wait_until(lambda: count_sessions_down() == 0)
    site.wait_until_routed()

    # The restarted filter reaches the router, but no other node.
    speaker, host = find_speaker(pids["filter-1"]), site.hosts["filter-1"]
    host.run_script("ip rule add priority 1 to 192.0.2.1 lookup main; ip rule add priority 2 to 192.0.2.0/24 blackhole")
    old_pid = pids.pop("filter-1")
    os.kill(old_pid, signal.SIGKILL)
    wait_until(lambda: site.get_nodes()["filter-1"]["pid"] not in (old_pid, None) and count_sessions_down() == 0)
    wait_until(lambda: site.get_next_hops("filter") == OTHER_FILTERS)
    assert not is_running(speaker)
    host.run_script("ip rule del priority 2")
    site.wait_until_routed()

    for name in ("tracker-2", "tracker-3"):  # Without a quorum, the filters are degraded.
        pause_process(pids[name])
    wait_until(lambda: site.get_next_hops("filter") == {"192.0.2.121", "192.0.2.122", "192.0.2.123"})

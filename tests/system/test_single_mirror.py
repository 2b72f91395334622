"""A mirror that reaches only one of three trackers, while the router has BFD sessions with all."""

import contextlib
import os
import socket
import time

import pytest
from bfd_responder import BfdResponder
from local_cluster import wait_until
from packets import SERVER, build_udp


@pytest.mark.skipif(os.geteuid() != 0, reason="GRE needs CAP_NET_RAW")
def test_gre_to_one_tracker_leaves_the_others_ready(create_cluster) -> None:
    cluster = create_cluster("--filters", 1)
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace('packet_address = "127.0.0.1:', 'packet_address = "127.0.4.1:', 1))
    cluster.start()
    with (
        contextlib.closing(BfdResponder(cluster)),
        socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_GRE) as mirror,
    ):
        wait_until(lambda: all(node["connected_router_count"] == 1 for node in cluster.get_nodes().values()))
        for index in range(200):
            player, server = (f"203.0.113.{index}", 40000), (SERVER, 27015)
            for ends, payload in (
                (player + server, b"join"),
                (server + player, b"welcome"),
                (player + server, b"move"),
            ):
                mirror.sendto(bytes.fromhex("0000 0800") + build_udp(*ends, payload), ("127.0.4.1", 0))
            time.sleep(0.01)
        wait_until(lambda: cluster.get_nodes()["filter-1"]["session_count"] == 200)
        nodes = cluster.get_nodes()
        assert nodes["tracker-2"]["counters"]["packets_received"] == 0
        assert not any(node["is_mirror_silent"] for node in nodes.values())

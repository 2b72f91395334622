"""What the monitor port reveals."""

import urllib.request
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from probe_network import SYN, Network, build_tcp_packet
from test_rules import write_rules


def test_the_monitor_port_shows_no_address_of_a_blocked_client(cluster: LocalCluster, tmp_path: Path) -> None:
    client = "192.0.2.123"

    def fetch_monitor_pages() -> str:
        pages = []
        for path in ("/metrics", "/v1/status", "/v1/site"):
            with urllib.request.urlopen(cluster.get_monitor_url("filter-1") + path, timeout=30) as reply:
                pages.append(reply.read().decode())
        return "".join(pages)

    assert client not in fetch_monitor_pages()
    cluster.run("rules", "block", client, "--for", "1h")
    cluster.run("rules", "push", write_rules(tmp_path, 3, '[[rule]]\nname = "all-packets"\naction = "count"\n'))
    packet = build_tcp_packet(40000, SYN, 1000, 0, is_inbound=True)
    with Network(cluster).repeat_packet(cluster.get_nodes()["filter-1"], packet):
        wait_until(lambda: 'rule="all-packets"' in fetch_monitor_pages())  # The counters now belong to version 3.
    wait_until(lambda: fetch_monitor_pages().count('"all-packets"') >= 3)  # /v1/site is cached.
    pages = fetch_monitor_pages()

    assert pages.count(client) == 0
    assert f"timed-block-{client}" in cluster.get_nodes()["filter-1"]["counters"]["rule_matches"]

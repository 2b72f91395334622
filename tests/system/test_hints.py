"""Hints between real nodes. site_network.py plays the router, the mirror, the clients and the server."""

import os
import signal
import time

from local_cluster import pause_process, wait_until
from site_network import UDP, build_udp
from traffic_case import Case

PLAYER_COUNT = 50


def sum_hint_counts(cluster, counter_name):
    return sum(sum(node["counters"].get(counter_name, {}).values()) for node in cluster.get_nodes().values())


def restart_filter(cluster, name):
    """Kills the filter, and returns the first status in which its next process is ready."""
    old_pid = cluster.get_nodes()[name]["pid"]
    os.kill(old_pid, signal.SIGKILL)

    def get_ready_status():
        node = cluster.get_nodes()[name]
        return node if node.get("pid") != old_pid and node["state"] == "ready" else None

    return wait_until(get_ready_status)


def test_half_open_flows_and_ordinary_joins_cause_no_hints(create_cluster):
    case = Case(create_cluster, client_count=PLAYER_COUNT)
    with case.start_network() as network:
        time.sleep(5.5)  # Filters exchange their new flows for 5 s after they start.
        server = case.start_server(network)

        def answer_after_mirroring(packet):
            """The queues are sent one by one, so a preemption could otherwise delay a copy beyond its answer's."""
            network.flush_send_queues()
            server.handle_packet(packet)

        network.handlers[UDP, server.endpoint] = answer_after_mirroring
        get_source, request = case.make_spoofed_sources(), case.protocol.build_request(b"1234")
        network.start_flood(500, lambda index: build_udp(get_source(index), server.endpoint, request))
        players = case.start_players(network, server, 20)
        network.run_loop(4)
        assert all(player.is_joined for player in players)
        trackers = (node for node in network.cluster.get_nodes().values() if node["role"] == "tracker")
        assert sum(node["counters"]["half_open_flows"]["answered"] for node in trackers) > 1500
        assert sum_hint_counts(network.cluster, "hints_received") == 0


def test_a_restarted_filter_has_the_active_flows_when_it_is_ready(create_cluster):
    case = Case(create_cluster, client_count=PLAYER_COUNT)
    rules = f'[limits.full]\nmax_weak_sessions = 0\n{case.format_game_server_rule()}limits = "full"'
    with case.start_network(rules) as network:
        case.start_players(network, case.start_server(network), 20)
        network.run_loop(4)
        # The traffic has stopped, so no renewal can bring the hints.
        assert restart_filter(network.cluster, "filter-1")["counters"]["hints_received"]["active_flow"] >= PLAYER_COUNT


def test_a_paused_node_does_not_keep_a_filter_from_becoming_ready(create_cluster):
    cluster = create_cluster("--filters", 3).start()
    paused_pid = cluster.get_nodes()["filter-2"]["pid"]
    pause_process(paused_pid)
    try:
        restart_filter(cluster, "filter-1")
        cluster.run("drain", "filter-1")
    finally:
        os.kill(paused_pid, signal.SIGCONT)

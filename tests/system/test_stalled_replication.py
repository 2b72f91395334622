"""Filters whose replication threads hang while their workers and BFD threads run."""

import contextlib
import os
import signal
import time
from collections.abc import Callable

from bfd_responder import UP, BfdResponder
from local_cluster import LocalCluster, pause_process, wait_until
from paused_thread import pause_thread
from probe_network import Network

OLD_CLIENT_PORT, NEW_CLIENT_PORT = 5000, 5001


def test_a_filter_whose_replication_thread_hangs_catches_up_or_withdraws(
    cluster: LocalCluster, connect_router: Callable[[LocalCluster], BfdResponder]
) -> None:
    router = connect_router(cluster)

    def is_session_up(name: str, kind: str) -> bool:
        return router.remote_states[router.nodes[name][f"bfd_{kind}_address"].split(":")[0]] == UP

    network = Network(cluster)
    network.establish_session(OLD_CLIENT_PORT)
    nodes = cluster.get_nodes()
    wait_until(lambda: network.is_forwarded(nodes["filter-1"], OLD_CLIENT_PORT))
    voter_pids = [nodes[name]["pid"] for name in ("tracker-1", "tracker-2")]
    with pause_thread(nodes["filter-1"]["pid"], "replication"):
        network.establish_session(NEW_CLIENT_PORT)
        wait_until(lambda: network.is_forwarded(nodes["filter-2"], NEW_CLIENT_PORT))
        try:
            for pid in voter_pids:
                pause_process(pid)
            wait_until(lambda: not is_session_up("filter-1", "ready") and not is_session_up("filter-2", "ready"))
            wait_until(lambda: is_session_up("filter-2", "usable"))
            is_forwarded = network.is_forwarded(nodes["filter-1"], NEW_CLIENT_PORT)
            is_in_use = is_session_up("filter-1", "usable")
        finally:
            for pid in voter_pids:
                os.kill(pid, signal.SIGCONT)
    cluster.wait_until_ready()

    assert is_forwarded or not is_in_use
    wait_until(lambda: is_session_up("filter-1", "ready"))


def test_filters_whose_replication_threads_all_hang_keep_forwarding(
    cluster: LocalCluster, connect_router: Callable[[LocalCluster], BfdResponder]
) -> None:
    router = connect_router(cluster)
    network = Network(cluster)
    network.establish_session(OLD_CLIENT_PORT)
    filters = [node for node in cluster.get_nodes().values() if node["role"] == "filter"]
    wait_until(lambda: all(network.is_forwarded(node, OLD_CLIENT_PORT) for node in filters))

    def list_filters(kind: str) -> list[dict]:
        addresses = (router.nodes[node["name"]][f"bfd_{kind}_address"].split(":")[0] for node in filters)
        return [node for node, address in zip(filters, addresses, strict=True) if router.remote_states[address] == UP]

    with contextlib.ExitStack() as stack:
        for node in filters:
            stack.enter_context(pause_thread(node["pid"], "replication"))
        wait_until(lambda: not list_filters("ready"))
        time.sleep(0.3)  # Many rounds of queries for a replacement.
        assert list_filters("usable")
        assert all(network.is_forwarded(node, OLD_CLIENT_PORT) for node in list_filters("usable"))

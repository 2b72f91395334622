"""Known issues of the guards against an operator's mistakes. Each test is expected to fail."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
from local_cluster import LocalCluster, pause_process, wait_until
from probe_network import SERVER
from test_rule_changes import import_sessions
from test_rules import write_rules


def test_force_beside_dead_nodes_does_not_drain_the_last_filter_of_a_router(
    create_cluster, connect_router, request: pytest.FixtureRequest
) -> None:
    cluster = create_cluster("--filters", 3).start()
    connect_router(cluster).disconnect_node("filter-2")
    wait_until(lambda: cluster.get_nodes()["filter-2"].get("connected_router_count") == 0)
    nodes = cluster.get_nodes()
    with contextlib.ExitStack() as cleanup:
        for name in ("tracker-3", "filter-3"):
            cleanup.callback(os.kill, nodes[name]["pid"], signal.SIGCONT)
            pause_process(nodes[name]["pid"])
        wait_until(lambda: sum(node["state"] == "ready" for node in cluster.get_nodes().values()) == 4)
        arguments = ("--force", "--skip", "tracker-3", "--skip", "filter-3", "--settle", 0, "--timeout", 3)
        error = cluster.run("upgrade", *arguments, expected_exit_code=1).stderr
    reason = "the forced drain of filter-1 also skips the check of the routers"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))
    assert "stopping filter-1 would leave no ready filter with BFD to every router" in error


def test_replacing_the_servers_of_a_shared_address_needs_confirmation(
    cluster: LocalCluster, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    servers = (f'[[server]]\nname = "game-{port}"\naddress = "{SERVER}"\nservices = "udp/{port}"\n' for port in (1, 2))
    cluster.run("rules", "push", write_rules(tmp_path, 100, "".join(servers)), "--confirm")
    import_sessions(cluster, tmp_path, 1)

    def replace_servers(removed_servers: list[str]) -> int:
        edit = {"remove": removed_servers, "add": [{"name": "game-3", "address": SERVER, "services": ["udp/3"]}]}
        return cluster.send_admin_request("tracker-1", "POST", "/v1/rules/servers", edit)[0]

    assert replace_servers(["game-1", "game-2"]) == 409
    reason = "an address counts as one server, however many share it"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))
    assert replace_servers([SERVER]) == 409

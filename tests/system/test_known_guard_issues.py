"""Known issues of the guards against an operator's mistakes. Each test is expected to fail."""

from pathlib import Path

import pytest
from local_cluster import LocalCluster
from probe_network import SERVER
from test_rule_changes import import_sessions
from test_rules import write_rules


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

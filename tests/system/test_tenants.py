"""Two tenants at one address: their tokens, their view of every route, and their own rules."""

import contextlib
import functools
import http.client
import itertools
import json
import re
import signal
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from local_cluster import LocalCluster, pause_process, wait_until
from openapi_check import OPENAPI, check_against_openapi
from packets import build_udp
from probe_network import CLIENT, SERVER, SERVER_PORT, Network
from test_console import store_attack

TRACKERS = ("tracker-1", "tracker-2", "tracker-3")
NODES = (*TRACKERS, "filter-1", "filter-2")
OWN_PORT = 27015
SESSION_PORT = 40123
# Whatever belongs to the tenant "bolt" matches this.
BOLT_PATTERN = re.compile(rf"bolt|[:/]({SERVER_PORT}|{SESSION_PORT})\b|192\.0\.2\.66")
BOLT_RULES = [{"name": "bolt-rule", "action": "deny", "source": ["192.0.2.66/32"]}]


class Site:
    def __init__(self, cluster: LocalCluster, network: Network) -> None:
        self.cluster = cluster
        self.network = network
        self.admin_token = (cluster.directory / "secrets/admin.token").read_text().strip()
        nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]
        self.admin_addresses = {node["name"]: node["admin_address"] for node in nodes}
        self.put_server("acme-1", "acme", f"udp/{OWN_PORT}")
        self.put_server("bolt-1", "bolt", f"tcp/{SERVER_PORT}")
        self.acme_token = self.create_token("acme-panel", "--tenant", "acme")
        self.bolt_token = self.create_token("bolt-panel", "--tenant", "bolt")
        assert self.put_rules("bolt-1", BOLT_RULES, self.bolt_token) == 200
        network.establish_session(SESSION_PORT)

    def send_request(
        self, method: str, target: str, body: object = None, token: str | None = None, node: str = "tracker-2"
    ) -> tuple[int, Any]:
        """Returns the status and the reply, parsed if it is JSON. The default is the token of the secrets directory."""
        headers = {} if token == "" else {"Authorization": f"Bearer {token or self.admin_token}"}
        with contextlib.closing(http.client.HTTPConnection(self.admin_addresses[node], timeout=60)) as connection:
            connection.request(method, target, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            reply = response.read().decode(errors="replace")
        if response.getheader("Content-Type") == "application/json":
            reply = json.loads(reply)
        check_against_openapi(method, target, body, response.status, reply)
        return response.status, reply

    def get_json(self, target: str, token: str | None = None) -> Any:
        status, reply = self.send_request("GET", target, token=token)
        assert status == 200, reply
        return reply

    def put_server(self, name: str, tenant: str, service: str, address: str = SERVER) -> dict[str, Any]:
        body = {"tenant": tenant, "addresses": [{"address": address, "services": [service]}]}
        status, reply = self.send_request("PUT", f"/v1/servers/{name}", body)
        assert status == 200, reply
        return reply

    def put_rules(self, name: str, rules: list[dict[str, Any]], token: str | None = None) -> int:
        return self.send_request("PUT", f"/v1/servers/{name}/rules", {"rules": rules}, token)[0]

    def create_token(self, name: str, *options: str) -> str:
        return self.cluster.run("tokens", "create", name, *options).stdout.strip()

    def list_routes(self) -> list[tuple[str, dict[str, Any]]]:
        """Returns the routes of a tracker and of a filter, each with that node's name."""
        return [
            (node, route)
            for node in ("tracker-2", "filter-1")
            for route in self.send_request("GET", "/v1/routes", node=node)[1]["routes"]
        ]

    def explain_packet(self, source: str, destination: str) -> str:
        return self.cluster.run("explain", "udp", f"{source}:50000", destination).stdout


def store_bolt_attack(directory: Path) -> None:
    """Stores an attack from 192.0.2.66."""
    directory.mkdir(parents=True)
    store_attack(directory, 66, int(time.time()) - 3600)
    (path,) = directory.iterdir()
    owner = {"server_name": "bolt-1", "tenant": "bolt", "target": f"{SERVER} tcp/{SERVER_PORT}"}
    path.write_text(json.dumps(json.loads(path.read_text()) | owner))


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    cluster = LocalCluster(tmp_path_factory.mktemp("tenants") / "cluster", "--filters", 2)
    store_bolt_attack(cluster.directory / "data/tracker-1/attacks")
    try:
        cluster.start_nodes(*NODES)
        cluster.wait_until_ready()
        with Network(cluster) as network:
            yield Site(cluster, network)
    finally:
        cluster.stop_nodes(*cluster.processes)


def fill_path(path: str, name: str, attack_id: str = "1") -> str:
    return re.sub(r"{\w+}", attack_id, path.replace("{name}", name))


def test_a_tenant_gets_nothing_of_its_neighbour_on_any_route(site: Site) -> None:
    (attack,) = site.get_json("/v1/attacks", site.bolt_token)["attacks"]
    queries = ("", "?tenant=bolt", "?search=bolt", f"?search={SERVER}", f"?address={SERVER}", "?server=bolt-1")
    queries += (f"?id={attack['id']}", f"?client={CLIENT}&duration=100ms", f"?client={CLIENT}:{SESSION_PORT}")
    for node, route in site.list_routes():
        method, is_public = route["method"], route["scope"] == "public"
        body = None if method == "GET" else {"rules": []}
        status = site.send_request(method, fill_path(route["path"], "acme-1"), body, "", node)[0]
        assert is_public or status == 401, route
        for name, query in itertools.product(("bolt-1", "acme-1"), queries if route["is_open_to_tenants"] else ("",)):
            if route["path"].endswith("/trace") and query.startswith("?client") and "duration" not in query:
                continue  # The same request with a duration does not take 10 s.
            target = fill_path(route["path"], name, attack["id"]) + query
            status, reply = site.send_request(method, target, body, site.acme_token, node)
            assert is_public or route["is_open_to_tenants"] or status == 403, route
            # A reply may repeat what the request says, but only as it would for a tenant that does not exist.
            if "bolt" in target:
                other = site.send_request(method, target.replace("bolt", "none"), body, site.acme_token, node)
                assert (status, str(reply).replace("bolt", "none")) == (other[0], str(other[1])), target
                reply = other[1]
            assert is_public or not BOLT_PATTERN.search(str(reply)), (target, reply)

    assert site.get_json("/v1/servers/bolt-1/rules", site.bolt_token)["rules"] == BOLT_RULES
    assert [server["name"] for server in site.get_json("/v1/servers", site.acme_token)["servers"]] == ["acme-1"]
    assert site.get_json(f"/v1/servers?search={SERVER}:{SERVER_PORT}")["servers"][0]["tenant"] == "bolt"


def test_a_token_has_only_its_scopes_and_is_the_author(site: Site) -> None:
    token = site.create_token("billing", "--scope", "servers:write,servers:read", "--expires", "90d")
    for node, route in site.list_routes():
        if route["scope"] not in ("servers:write", "servers:read", "any", "public"):
            assert site.send_request(route["method"], fill_path(route["path"], "x"), None, token, node)[0] == 403
    server = {"name": "a/b c", "tenant": "acme", "addresses": [{"address": "198.51.100.8", "services": ["udp/1"]}]}
    for is_changed in (True, False):
        assert site.send_request("POST", "/v1/servers?author=x", {"put": [server]}, token)[1]["changed"] == is_changed
    assert site.cluster.run_json("rules", "history")["versions"][0]["author"] == "billing"
    listed = site.get_json("/v1/servers/a%2Fb%20c", token)
    assert not site.send_request("PUT", "/v1/servers/a%2Fb%20c", listed, token)[1]["changed"]
    for is_changed in (True, False):
        assert site.send_request("DELETE", "/v1/servers/a%2Fb%20c", None, token)[1]["changed"] == is_changed

    assert site.get_json("/v1/token", token)["scopes"] == ["servers:read", "servers:write"]
    assert re.search(r"billing +- .* servers:read,servers:write", site.cluster.run("tokens", "list").stdout)
    assert site.send_request("GET", "/v1/token", token=token[:-1] + "x")[0] == 401
    secret = token.rsplit("_", 1)[1]
    files = [path for path in site.cluster.directory.glob("data/*/rules") if path.is_file()]
    assert files and not any(
        text in path.read_bytes() for path in files for text in (secret.encode(), bytes.fromhex(secret))
    )
    for arguments, message in (
        (("billing", "--scope", "admin"), "already named"),
        (("other",), "no scope"),
        (("..", "--scope", "admin"), "cannot be part of a URL"),
        (("other", "--tenant", "acme", "--scope", "rules:read"), "cannot have the scope rules:read"),
    ):
        assert message in site.cluster.run("tokens", "create", *arguments, expected_exit_code=1).stderr
    expiring = site.send_request("POST", "/v1/tokens", {"name": "brief", "tenant": "acme", "expires": "1s"})[1]["token"]
    wait_until(lambda: "expired" in site.send_request("GET", "/v1/token", token=expiring)[1].get("error", ""))


def test_openapi_describes_the_routes_and_their_scopes(site: Site) -> None:
    described = {
        (method.upper(), path, *operation.get("security", [{"token": ["any"]}])[0]["token"])
        for path, operations in OPENAPI["paths"].items()
        for method, operation in operations.items()
        if method != "parameters"
    }
    served = {(route["method"], route["path"], route["scope"]) for _, route in site.list_routes()}
    assert described <= served
    assert {route for route in served if route[1].startswith(("/v1/servers", "/v1/token"))} <= described
    assert site.get_json("/v1/tokens")["tokens"]


def test_customer_rules_drop_packets_follow_a_transfer_and_end_with_the_tenant(site: Site, tmp_path: Path) -> None:
    cluster, network, node = site.cluster, site.network, site.cluster.get_nodes()["filter-1"]
    rules = [{"name": "members", "action": "deny", "source_not": ["192.0.2.0/24"]}]
    assert site.put_rules("acme-1", rules, site.acme_token) == 200
    assert "drop customer_rule (rule members)" in site.explain_packet(CLIENT, f"{SERVER}:{OWN_PORT}")
    assert "forward admitted" in site.explain_packet("192.0.2.1", f"{SERVER}:{OWN_PORT}")
    wait_until(lambda: network.is_forwarded(node, SESSION_PORT))

    def trace_client() -> str:
        with ThreadPoolExecutor() as executor:
            trace = executor.submit(cluster.run, "trace", "--client", CLIENT, "--duration", "500ms")
            with network.repeat_packet(node, build_udp(CLIENT, 50000, SERVER, OWN_PORT, b"join"), 0.02):
                return trace.result().stdout if f"{SERVER}:{OWN_PORT}" in trace.result().stdout else ""

    assert "drop customer_rule (rule members)" in wait_until(trace_client)

    stale = site.get_json("/v1/servers/bolt-1/rules", site.bolt_token)
    (tmp_path / "rules.json").write_text(json.dumps({"rules": [{"action": "block", "source": CLIENT}]}))
    cluster.run("rules", "customer", f"{SERVER}:{SERVER_PORT}", "--set", tmp_path / "rules.json")
    wait_until(lambda: not network.is_forwarded(node, SESSION_PORT))
    assert site.send_request("PUT", "/v1/servers/bolt-1/rules", stale, site.bolt_token)[0] == 409
    assert site.put_rules("bolt-1", BOLT_RULES, site.bolt_token) == 200
    wait_until(lambda: network.is_forwarded(node, SESSION_PORT))

    cluster.run("rules", "add-server", "198.51.100.9", f"udp/{OWN_PORT}", "--name", "acme-1", "--replace")
    site.put_server("next-1", "next", f"udp/{OWN_PORT}")
    assert "customer_rule" in site.explain_packet(CLIENT, f"198.51.100.9:{OWN_PORT}")
    assert "forward admitted" in site.explain_packet(CLIENT, f"{SERVER}:{OWN_PORT}")
    site.put_server("acme-1", "next", f"udp/{OWN_PORT}", "198.51.100.9")
    assert cluster.run_json("rules", "customer", "acme-1")["rules"] == []
    assert site.send_request("GET", "/v1/servers/acme-1", token=site.acme_token)[0] == 404
    site.send_request("DELETE", "/v1/servers/next-1")
    site.put_server("acme-1", "acme", f"udp/{OWN_PORT}")


def test_commands_select_one_customer_by_name_or_port(site: Site) -> None:
    cluster, network, node = site.cluster, site.network, site.cluster.get_nodes()["filter-1"]
    for command in ("list", "history"):
        assert f":{SESSION_PORT}" in cluster.run("sessions", command, "--server", "bolt-1").stdout
        assert f":{SESSION_PORT}" not in cluster.run("sessions", command, "--server", "acme-1").stdout
    for target, count in (("bolt-1", 1), (f"{SERVER}:{SERVER_PORT}", 1), ("acme-1", 0), (f"{SERVER}:{OWN_PORT}", 0)):
        assert len(cluster.run_json("attacks", "--address", target)["attacks"]) == count
    assert f"> {SERVER}:{OWN_PORT}: forward" in site.explain_packet(CLIENT, "acme-1")
    assert "bolt-1" in cluster.run("rules", "show-server", f"{SERVER}:{SERVER_PORT}").stdout
    for arguments in (("sessions", "list", "--server"), ("top", "--address"), ("explain", "udp", f"{CLIENT}:1")):
        assert "name of a listed server" in cluster.run(*arguments, "bolt-2", expected_exit_code=1).stderr

    def rank_traffic(target: str) -> str:
        text = cluster.run("top", "--address", target, "--duration", "300ms").stdout
        return text if f"{OWN_PORT}" in text else ""

    with (
        network.repeat_packet(node, build_udp(CLIENT, 50000, SERVER, OWN_PORT, b"join"), 0.02),
        network.repeat_packet(node, build_udp("192.0.2.66", 50000, SERVER, SERVER_PORT, b"join"), 0.02),
    ):
        for target in ("acme-1", f"{SERVER}:{OWN_PORT}"):
            assert "192.0.2." not in wait_until(functools.partial(rank_traffic, target))
        wait_until(lambda: "192.0.2." in rank_traffic(SERVER))


def test_the_next_customer_of_a_port_sees_only_later_sessions(site: Site) -> None:
    def list_client_ports(token: str | None) -> set[int]:
        sessions = site.get_json("/v1/servers/bolt-1/sessions", token)["sessions"]
        return {int(session["client"].split(":")[1]) for session in sessions}

    token = site.create_token("heir", "--tenant", "heir")
    site.network.establish_session(50000)
    wait_until(lambda: 50000 in list_client_ports(None))
    site.put_server("bolt-1", "heir", f"tcp/{SERVER_PORT}")
    site.network.establish_session(50001)
    wait_until(lambda: 50001 in list_client_ports(None))
    assert list_client_ports(token) == {50001}

    # A longer class gives every session a new value, without a packet.
    site.put_server("bolt-1", "heir", f"tcp/{SERVER_PORT}@long")
    path = "/v1/servers/bolt-1/sessions"
    wait_until(lambda: {session["timeout_class"] for session in site.get_json(path)["sessions"]} == {"long"})
    assert list_client_ports(token) == {50001}

    wait_until(lambda: site.network.establish_session(50000) or 50000 in list_client_ports(token))
    assert SESSION_PORT in list_client_ports(None) - list_client_ports(token)
    site.put_server("bolt-1", "bolt", f"tcp/{SERVER_PORT}")
    assert site.put_rules("bolt-1", BOLT_RULES) == 200


def test_a_node_that_is_cut_off_does_not_call_an_unknown_token_wrong(site: Site) -> None:
    token = f"swt_created-meanwhile_{'0' * 64}"
    pids = [site.cluster.processes[name].pid for name in TRACKERS]
    try:
        for pid in pids:
            pause_process(pid)
        time.sleep(1)  # The documented bound.
        assert site.send_request("GET", "/v1/token", token=token, node="filter-1")[0] == 503
    finally:
        for name in TRACKERS:
            site.cluster.processes[name].send_signal(signal.SIGCONT)
        site.cluster.wait_until_ready()
    assert site.send_request("GET", "/v1/token", token=token, node="filter-1")[0] == 401


def test_a_revocation_holds_everywhere_and_survives_a_rollback_and_a_restart(site: Site) -> None:
    cluster = site.cluster

    def list_statuses(token: str, *nodes: str) -> set[int]:
        return {site.send_request("GET", "/v1/token", token=token, node=node)[0] for node in nodes}

    token = site.create_token("leaked", "--scope", "admin")
    cluster.push_rules((cluster.directory / "rules.toml").read_text().replace("version = 1", "", 1))
    version = site.get_json("/v1/servers")["version"]
    wait_until(lambda: list_statuses(token, *NODES) == {200})
    paused = cluster.processes["filter-2"]
    pause_process(paused.pid)
    cluster.run("tokens", "revoke", "leaked")
    time.sleep(1)  # The documented bound.
    paused.send_signal(signal.SIGCONT)
    assert list_statuses(token, *reversed(NODES)) <= {401, 503}

    cluster.wait_until_ready()
    cluster.run("rules", "rollback", version, "--servers", "replace")
    assert list_statuses(token, *NODES) == {401}
    cluster.stop_nodes(*NODES)
    cluster.start_nodes(*NODES)
    cluster.wait_until_ready()
    assert list_statuses(token, *NODES) == {401}
    wait_until(lambda: list_statuses(site.bolt_token, *NODES) == {200})

    backup = cluster.run("rules", "show").stdout
    cluster.stop_nodes(*NODES)
    (cluster.directory / "rules.toml").write_text(backup)
    cluster.restore("--keep-tokens")
    cluster.start_nodes(*NODES)
    cluster.wait_until_ready()
    assert list_statuses(token, *NODES) == {401}
    assert site.get_json("/v1/servers/bolt-1/rules", site.bolt_token)["rules"] == BOLT_RULES

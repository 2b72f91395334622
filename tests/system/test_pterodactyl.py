"""`seawall sync pterodactyl` against a mock of the panel."""

import json
from collections.abc import Iterator

import pytest
from mock_panel import KEY, MockPanel, Reply, format_error, run_mock_panel
from probe_network import SERVER, SERVER_PORT, Network

OTHER_ADDRESS = "198.51.100.8"


@pytest.fixture
def panel() -> Iterator[MockPanel]:
    with run_mock_panel() as panel:
        yield panel


def sync_panel(cluster, panel: MockPanel, *arguments: str, key: str = KEY, expected_exit_code: int = 0):
    key_path = cluster.directory / "panel.key"
    key_path.write_text(f"\ufeff{key}\r\n")
    options = ("--key-file", key_path, "--name", "Panel", *arguments)
    return cluster.run("sync", "pterodactyl", panel.url, *options, expected_exit_code=expected_exit_code)


def list_servers(cluster) -> dict[str, tuple[str | None, dict[str, list[str]]]]:
    """Returns the tenant, and the services by address, of each server."""
    _, body = cluster.send_admin_request("tracker-1", "GET", "/v1/servers?limit=1000")
    return {
        server["name"]: (server["tenant"], {entry["address"]: entry["services"] for entry in server["addresses"]})
        for server in json.loads(body)["servers"]
    }


def list_services(ports: object) -> list[str]:
    return [f"tcp/{ports}", f"udp/{ports}"]


def test_servers_follow_the_panel(cluster, panel):
    cluster.run("rules", "add-server", SERVER, "tcp/22", "udp/30000", "--name", "own")
    panel.put_server(1, f"{SERVER}:{SERVER_PORT}", user=7, egg=3)
    panel.put_server(2, f"{SERVER}:27015", f"{SERVER}:27016", f"{OTHER_ADDRESS}:9987", user=8)
    panel.put_server(3, "0.0.0.0:30000", alias=SERVER)
    panel.put_server(4, "10.0.0.1:7777", alias="play.example.com")
    result = sync_panel(cluster, panel, "--profile", "3=udp:minecraft")
    assert "Skipping 1 servers" in result.stderr and "00000003.panel lacks the ports that stay with" in result.stderr
    assert list_servers(cluster) == {
        "own": (None, {SERVER: ["tcp/22", "udp/30000"]}),
        "00000001.panel": ("user-7.panel", {SERVER: ["tcp/25565", "udp/25565:minecraft"]}),
        "00000002.panel": ("user-8.panel", {SERVER: list_services("27015-27016"), OTHER_ADDRESS: list_services(9987)}),
        "00000003.panel": ("user-1.panel", {SERVER: ["tcp/30000"]}),
        "node-1.panel": (None, {SERVER: ["tcp/2022", "tcp/8080"], OTHER_ADDRESS: ["tcp/22", "tcp/2022", "tcp/8080"]}),
    }
    with Network(cluster) as network:
        network.establish_session(40000)
    assert json.loads(sync_panel(cluster, panel, "--json").stdout)["changed"] is False

    rules = {"rules": [{"action": "deny", "source": ["192.0.2.0/24"]}]}
    for name in ("00000001.panel", "00000002.panel"):
        assert cluster.send_admin_request("tracker-1", "PUT", f"/v1/servers/{name}/rules", rules)[0] == 200
    # A transfer, a new owner who takes the port that the transfer frees, and a deletion.
    panel.put_server(1, f"{OTHER_ADDRESS}:{SERVER_PORT}", user=7, egg=3)
    panel.put_server(2, f"{SERVER}:{SERVER_PORT}", user=9)
    del panel.servers[3]
    sync_panel(cluster, panel, "--node-address", "1=198.51.100.9")
    servers = list_servers(cluster)
    assert servers["00000001.panel"] == ("user-7.panel", {OTHER_ADDRESS: ["tcp/25565", "udp/25565:minecraft"]})
    assert servers["00000002.panel"] == ("user-9.panel", {SERVER: list_services(SERVER_PORT)})
    assert servers["00000004.panel"][1] == {"198.51.100.9": list_services(7777)}
    assert "00000003.panel" not in servers and "own" in servers
    replies = (cluster.send_admin_request("tracker-1", "GET", f"/v1/servers/0000000{i}.panel/rules") for i in (1, 2))
    assert [len(json.loads(body)["rules"]) for _, body in replies] == [1, 0]


def test_an_incomplete_reply_removes_nothing(cluster, panel):
    for server_id in range(1, 251):
        panel.put_server(server_id, f"{SERVER}:{20000 + server_id}")
    statuses = [429]
    panel.edit_reply = lambda target, reply: format_error(statuses.pop()) if "page=2" in target and statuses else reply
    sync_panel(cluster, panel)
    expected_servers = list_servers(cluster)
    assert len(expected_servers) == 251 and not statuses

    def drop_item(reply: Reply) -> Reply:
        page = json.loads(reply[1])
        return 200, json.dumps(page | {"data": page["data"][1:]}).encode()

    del panel.servers[250]
    for faulty_target, make_fault, message in (
        ("page=2", lambda _: format_error(500), "HTTP status 500"),
        ("page=2", lambda reply: (200, reply[1][:-20]), "not complete JSON"),
        ("page=2", drop_item, "99 items instead of 100"),
        ("page=3", lambda _: (200, b'{"object": "list", "data": []}'), "'meta' not found"),
        ("servers", lambda _: (200, b"<html>Log in</html>"), "check that the URL"),
        ("uuidShort", lambda _: format_error(404), "HTTP status 404"),
        ("nodes", lambda _: format_error(403), "let it read servers, allocations and nodes"),
    ):
        panel.edit_reply = lambda target, reply, part=faulty_target, make=make_fault: (
            make(reply) if part in target else reply
        )
        error = sync_panel(cluster, panel, "--confirm", expected_exit_code=1).stderr
        assert message in error and "hunter2" not in error and KEY not in error
    panel.edit_reply = lambda _target, reply: reply
    assert "does not accept the key" in sync_panel(cluster, panel, key="ptlc_1", expected_exit_code=1).stderr
    panel.may_read_allocations = False
    assert "without its allocations" in sync_panel(cluster, panel, expected_exit_code=1).stderr
    assert list_servers(cluster) == expected_servers

    # A deletion and a creation after the first page keep the total, and hide server 101 from the second.
    def shift_pages(_target: str, reply: Reply) -> Reply:
        if panel.servers.pop(1, None):
            panel.put_server(251, f"{SERVER}:20251")
        return reply

    panel.may_read_allocations, panel.edit_reply = True, shift_pages
    sync_panel(cluster, panel)
    assert set(list_servers(cluster)) ^ set(expected_servers) == {f"{250:08x}.panel", f"{251:08x}.panel"}


def test_an_allocation_takes_no_port_of_its_node(cluster, panel):
    panel.put_server(1, f"{SERVER}:2022")
    assert "00000001.panel lacks the ports that stay with" in sync_panel(cluster, panel).stderr
    assert list_servers(cluster) == {
        "00000001.panel": ("user-1.panel", {SERVER: ["udp/2022"]}),
        "node-1.panel": (None, {SERVER: ["tcp/22", "tcp/2022", "tcp/8080"]}),
    }


def test_a_slow_run_does_not_undo_a_later_one(cluster, panel):
    panel.put_server(1, f"{SERVER}:1000")
    sync_panel(cluster, panel)
    panel.put_server(1, f"{SERVER}:2000")

    def run_later_sync(_target: str, reply: Reply) -> Reply:
        panel.edit_reply = lambda _target, reply: reply
        panel.put_server(1, f"{SERVER}:3000")
        sync_panel(cluster, panel)
        return reply

    panel.edit_reply = run_later_sync
    assert "since they were read" in sync_panel(cluster, panel, expected_exit_code=1).stderr
    assert list_servers(cluster)["00000001.panel"][1] == {SERVER: list_services(3000)}


def send_server_request(cluster, method: str, path: str, body: dict | None = None) -> dict:
    status, text = cluster.send_admin_request("tracker-1", method, f"/v1/servers/{path}", body)
    assert status == 200, text
    return json.loads(text)


def test_a_server_that_the_panel_has_keeps_its_ports_and_rules(cluster, panel):
    panel.put_server(1, f"{SERVER}:1000")
    panel.put_server(2, f"{SERVER}:2000", user=2)
    panel.put_server(3, "10.0.0.5:3000", alias=OTHER_ADDRESS)
    panel.put_server(4, f"{SERVER}:4000")
    sync_panel(cluster, panel)
    expected_servers = list_servers(cluster)
    rule_paths = [f"0000000{index}.panel/rules" for index in (2, 3, 4)]
    for path in rule_paths:
        send_server_request(cluster, "PUT", path, {"rules": [{"action": "deny", "source": ["192.0.2.0/24"]}]})

    # An older server claims a held port, an alias is no longer an address, and a server moves to a held port.
    panel.put_server(1, f"{SERVER}:1000", f"{SERVER}:2000")
    panel.put_server(3, "10.0.0.5:3000", alias="play.example.com")
    panel.put_server(4, f"{SERVER}:2000")
    assert "00000001.panel lacks the ports that stay with" in sync_panel(cluster, panel).stderr
    assert list_servers(cluster) == expected_servers
    assert [len(send_server_request(cluster, "GET", path)["rules"]) for path in rule_paths] == [1, 1, 1]

    # The former owner must not control a port that the panel has given to another server.
    panel.put_server(5, f"{OTHER_ADDRESS}:3000", user=5)
    assert "Removing 00000003.panel" in sync_panel(cluster, panel).stderr
    assert list_servers(cluster)["00000005.panel"] == ("user-5.panel", {OTHER_ADDRESS: list_services(3000)})


def test_the_settings_of_the_operator_stay(cluster, panel):
    cluster.push_rules('[[protected]]\nprefix = "198.51.100.0/24"\n[limits.large]\nflows_per_second = 5000\n')
    panel.put_server(1, f"{SERVER}:27015", f"{OTHER_ADDRESS}:27015")
    panel.put_server(2, f"{SERVER}:1000", f"{SERVER}:1005", egg=3)
    options = ("--profile", "3=udp:source", "--host-service", "tcp/22-23")
    sync_panel(cluster, panel, *options)
    for name, addresses in {
        "node-1": [
            {"address": SERVER, "services": ["tcp/22@long", "tcp/23", "tcp/2022@long", "tcp/8080"]},
            {"address": OTHER_ADDRESS, "services": ["tcp/22-23", "tcp/2022", "tcp/8080"]},
        ],
        "00000001": [
            {"address": SERVER, "services": ["tcp/27015", "udp/27015:source@long"]},
            {"address": OTHER_ADDRESS, "services": list_services(27015), "limits": "large"},
        ],
        "00000002": [{"address": SERVER, "services": ["tcp/1000", "tcp/1005@long", "udp/1000:enet", "udp/1005"]}],
    }.items():
        send_server_request(cluster, "PUT", f"{name}.panel", {"addresses": addresses})
    assert json.loads(sync_panel(cluster, panel, *options, "--json").stdout)["changed"] is False

    panel.put_server(2, f"{OTHER_ADDRESS}:2000", f"{OTHER_ADDRESS}:2005", egg=3)
    sync_panel(cluster, panel, *options)
    assert list_servers(cluster)["00000002.panel"][1] == {
        OTHER_ADDRESS: ["tcp/2000", "tcp/2005@long", "udp/2000:enet", "udp/2005"]
    }


def test_a_full_address_stops_no_other_server(cluster, panel):
    for server_id in range(2, 514):
        panel.put_server(server_id, f"{SERVER}:{20000 + server_id}")
    panel.put_server(999, f"{OTHER_ADDRESS}:1000")
    assert f"{513:08x}.panel lacks ports at {SERVER}" in sync_panel(cluster, panel).stderr
    expected_servers = list_servers(cluster)
    assert len(expected_servers) == 512 and f"{999:08x}.panel" in expected_servers

    # Neither an older server nor one that moves there displaces a listed one.
    panel.put_server(1, f"{SERVER}:1000")
    panel.put_server(999, f"{SERVER}:1001")
    sync_panel(cluster, panel)
    assert list_servers(cluster) == expected_servers


def test_a_block_follows_a_server_that_moves_in_two_runs(cluster, panel):
    panel.put_server(1, f"{SERVER}:25565")
    sync_panel(cluster, panel)
    cluster.run("rules", "block", "203.0.113.66", "--for=30d", "--server=00000001.panel")
    for addresses in ([SERVER, OTHER_ADDRESS], [OTHER_ADDRESS]):
        panel.put_server(1, *(f"{address}:25565" for address in addresses))
        sync_panel(cluster, panel)
    blocks = cluster.run("rules", "blocks").stdout
    assert OTHER_ADDRESS in blocks and SERVER not in blocks


@pytest.mark.parametrize(("former_port", "port"), [(8123, 8128), (25575, 25560), (8123, 25580)])
def test_a_profile_stays_with_the_primary_port(cluster, panel, former_port, port):
    for ports in ((25565, former_port), (25570, port)):
        panel.put_server(1, *(f"{SERVER}:{number}" for number in ports), egg=3)
        sync_panel(cluster, panel, "--profile", "3=tcp:minecraft")
    services = list_servers(cluster)["00000001.panel"][1][SERVER]
    assert set(services) == {"tcp/25570:minecraft", "udp/25570", *list_services(port)}


def test_the_primary_port_continues_the_lowest_one_without_a_profile_option(cluster, panel):
    panel.put_server(1, f"{SERVER}:25565", f"{SERVER}:25575", egg=3)
    sync_panel(cluster, panel, "--profile", "3=tcp:minecraft")
    panel.put_server(1, f"{SERVER}:25590", f"{SERVER}:25580", egg=3)
    sync_panel(cluster, panel)
    services = list_servers(cluster)["00000001.panel"][1][SERVER]
    assert set(services) == {"tcp/25590:minecraft", "udp/25590", *list_services(25580)}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no record says which listed port was the primary one")
def test_a_profile_follows_a_primary_port_that_changes_in_several_runs(cluster, panel):
    panel.put_server(1, f"{SERVER}:27015")
    sync_panel(cluster, panel)
    cluster.run("rules", "add-server", SERVER, "tcp/27015", "udp/27015:source", "--name=00000001.panel", "--replace")
    for ports in ([27015, 27030], [27030, 27015], [27030]):
        panel.put_server(1, *(f"{SERVER}:{port}" for port in ports))
        sync_panel(cluster, panel)
    assert "udp/27030:source" in list_servers(cluster)["00000001.panel"][1][SERVER]

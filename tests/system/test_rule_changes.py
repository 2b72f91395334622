"""Rule changes beside a hosting panel's edits, across failures, and with the guards against mistakes.

panel, operator --> admin API of any node --> the primary, which applies them in order --> every node
"""

import itertools
import json
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from local_cluster import LocalCluster, pause_process, run_seawall, wait_until
from probe_network import CLIENT, SERVER, Network
from test_admin_api import send_request
from test_rules import get_active_rules, get_server_addresses, post_to_node, write_rules

FILTER_INDEXES = (3, 4)


def get_rule_names(cluster: LocalCluster) -> list[str]:
    return [rule["name"] for rule in get_active_rules(cluster).get("rule", [])]


def import_sessions(cluster: LocalCluster, directory: Path, server_port: int) -> None:
    sessions = directory / "sessions.csv"
    cluster.run("sessions", "export", sessions)
    with sessions.open("a") as output:
        output.writelines(f"udp,192.0.2.{host},5000,{SERVER},{server_port},strong,udp\n" for host in range(50))
    cluster.run("sessions", "import", sessions)
    wait_until(lambda: {node["session_count"] for node in cluster.get_nodes().values()} == {50})


def kill_primary(cluster: LocalCluster) -> None:
    """The supervisor restarts it."""
    primary = wait_until(lambda: [node for node in cluster.get_nodes().values() if node.get("is_primary")])[0]
    os.kill(primary["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_nodes()[primary["name"]].get("pid") not in (None, primary["pid"]))
    cluster.wait_until_ready()


@contextmanager
def run_panel(cluster: LocalCluster, editor_count: int = 8) -> Iterator[list[int]]:
    """Adds and removes servers without a pause, and yields the versions so far.

    Applying an edit twice, losing it or reverting it makes that editor's next edit fail or change nothing.
    """
    versions: list[int] = []
    is_finished = threading.Event()

    def run_editor(index: int) -> None:
        address = f"198.51.100.{100 + index}"
        for port in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count(1)):
            for body in ({"add": [{"address": address, "services": [f"udp/{port}"]}]}, {"remove": [address]}):
                status, reply = post_to_node(cluster, FILTER_INDEXES[index % 2], "/v1/rules/servers", json.dumps(body))
                assert status == 200 and reply["changed"], reply
                versions.append(reply["version"])

    with ThreadPoolExecutor(editor_count) as pool:
        futures = [pool.submit(run_editor, index) for index in range(editor_count)]
        try:
            yield versions
        finally:
            is_finished.set()
            for future in futures:
                future.result()
    assert get_server_addresses(cluster) == []


def wait_for_edits(versions: list[int], edit_count: int) -> None:
    expected_count = len(versions) + edit_count
    wait_until(lambda: len(versions) >= expected_count)


def test_each_edit_makes_one_version_while_primaries_are_killed(cluster: LocalCluster) -> None:
    with run_panel(cluster) as versions:
        for _ in range(3):
            wait_for_edits(versions, 30)
            kill_primary(cluster)
    assert len(set(versions)) == len(versions) and max(versions) == get_active_rules(cluster)["version"]


def test_push_and_rollback_work_beside_a_panel(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "edited.toml"
    with run_panel(cluster) as versions:
        for host in (1, 2):
            first_line, _, rest = cluster.run("rules", "show").stdout.partition("\n")
            rule = f'[[rule]]\nname = "block-{host}"\naction = "block"\nsource = "192.0.2.{host}"\n'
            path.write_text(f"version = {int(first_line.split()[-1]) + 1}\n{rest}\n{rule}")
            wait_for_edits(versions, 40)
            cluster.run("rules", "push", path, "--author", "operator")
        assert get_rule_names(cluster) == ["block-1", "block-2"]
        wait_for_edits(versions, 300)
        cluster.run("rules", "rollback")
    assert get_rule_names(cluster) == ["block-1"]
    history = cluster.run("rules", "history").stdout
    assert "push: added rule block-1" in history and len(history.splitlines()) < 40


def test_request_that_is_repeated_at_another_node_applies_once(cluster: LocalCluster) -> None:
    addition = json.dumps({"add": [{"address": SERVER, "services": ["tcp/22"]}]})
    assert post_to_node(cluster, 3, "/v1/rules/servers?request_id=a", addition)[1]["version"] == 2
    cluster.run("rules", "remove-server", SERVER)
    kill_primary(cluster)
    assert post_to_node(cluster, 4, "/v1/rules/servers?request_id=a", addition)[1]["version"] == 2
    assert get_server_addresses(cluster) == []


def test_enforce_step_keeps_the_inventory(create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    cluster = create_cluster("--filters", 2, "--mode", "observe").start()
    inventory = tmp_path / "servers.csv"
    inventory.write_text("address\n" + "".join(f"198.51.100.{host}:27015\n" for host in range(200)))
    cluster.run("rules", "import", inventory)
    import_sessions(cluster, tmp_path, server_port=50000)  # The server's own flows use closed ports.
    path = cluster.directory / "rules.toml"
    truncated_path = tmp_path / "truncated.toml"
    truncated_path.write_text(path.read_text().replace("version = 1", "version = 2").partition("\nmode = ")[0])
    assert "50 of the 50" in cluster.run("rules", "push", truncated_path, expected_exit_code=1).stderr
    path.write_text(path.read_text().replace("version = 1", "version = 2").replace('"observe"', '"enforce"'))
    assert {change["kind"] for change in cluster.run_json("rules", "diff")["changes"]} == {"protected"}
    assert cluster.run_json("rules", "push", path)["version"] == 3
    assert len(get_server_addresses(cluster)) == 200

    inventory.write_text("address\n198.51.100.0:27015\n")
    assert "remove 199 of" in cluster.run("rules", "import", inventory, "--remove-others", expected_exit_code=1).stderr
    cluster.run("rules", "import", inventory, "--remove-others", "--confirm")
    assert len(get_server_addresses(cluster)) == 1
    cluster.run("rules", "rollback", 3, "--servers", "replace", "--confirm")
    assert len(get_server_addresses(cluster)) == 200


def test_truncated_file_is_refused_with_its_impact(cluster: LocalCluster, tmp_path: Path) -> None:
    import_sessions(cluster, tmp_path, server_port=27015)
    for rule, impact in (
        ('action = "block"\nprotocol = "udp"', "50 of the 50 established sessions"),
        (f'action = "block"\ndestination = "{SERVER}"', "50 of the 50 established sessions"),
        ('action = "allow"', "forwards floods"),
    ):
        path = write_rules(tmp_path, 2, f"[[rule]]\n{rule}")
        assert impact in cluster.run("rules", "push", path, expected_exit_code=1).stderr
        status, reply = post_to_node(cluster, 3, "/v1/rules", path.read_text())
        assert status == 409 and impact in reply["error"]
    assert "50 of the 50" in cluster.run("rules", "block", "192.0.2.0/24", "--for", "1h", expected_exit_code=1).stderr
    assert cluster.run_json("rules", "push", path, "--confirm")["version"] == 2


def test_highest_version_blocks_no_later_change(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "push", write_rules(tmp_path, 2**53 - 1), expected_exit_code=None)
    cluster.run("rules", "add-server", SERVER, "tcp/22")


def test_block_drops_a_session_and_expires_after_a_restart_and_a_failover(cluster: LocalCluster) -> None:
    network, node = Network(cluster), cluster.get_nodes()["filter-1"]
    network.establish_session(40000)
    cluster.run("rules", "block", CLIENT, "--server", "198.51.100.8", "--for", "1h")
    assert network.is_forwarded(node, 40000)
    cluster.run("rules", "block", CLIENT, "--server", SERVER, "--for", "1h")
    assert not network.is_forwarded(node, 40000)
    assert len(cluster.run_json("rules", "blocks")["blocks"]) == 2
    cluster.run("rules", "unblock", CLIENT)
    assert network.is_forwarded(node, 40000)

    start_time = time.time()
    cluster.run("rules", "block", CLIENT, "--for", "8s")
    cluster.stop()
    cluster.start()
    kill_primary(cluster)
    wait_until(lambda: network.is_forwarded(node, 40000))
    assert time.time() >= start_time + 8
    wait_until(lambda: "expired timed-block" in cluster.run("rules", "history").stdout)


def test_mode_of_one_server_survives_a_push(cluster: LocalCluster, tmp_path: Path) -> None:
    network, node = Network(cluster), cluster.get_nodes()["filter-1"]
    cluster.run("rules", "mode", "198.51.100.8", "observe")
    assert not network.is_forwarded(node, 40000)
    cluster.run("rules", "mode", SERVER, "bypass")
    cluster.run("rules", "push", write_rules(tmp_path, 2))
    assert network.is_forwarded(node, 40000)
    cluster.run("rules", "mode", SERVER, "default")
    assert not network.is_forwarded(node, 40000)


def test_rollback_undoes_no_edit_that_its_node_missed(cluster: LocalCluster, tmp_path: Path) -> None:
    addresses = [f"198.51.100.{host}" for host in range(1, 4)]
    for address in addresses:
        cluster.run("rules", "add-server", address, "udp/1")
    cluster.run("rules", "push", write_rules(tmp_path, 5))
    cluster.stop()
    for path in cluster.directory.glob("data/tracker-1/rules-edit-*"):  # As if it had been down during the edits.
        path.unlink()
    cluster.start()
    assert post_to_node(cluster, 0, "/v1/rules/rollback?servers=replace", "")[0] == 404
    assert cluster.run_json("rules", "rollback", "--servers", "replace")["restored_version"] == 4
    cluster.run("rules", "push", write_rules(tmp_path, 7))
    assert get_server_addresses(cluster) == addresses


def test_node_without_a_quorum_does_not_answer_from_its_own_rules(cluster: LocalCluster, tmp_path: Path) -> None:
    token = (cluster.directory / "secrets" / "admin.token").read_text().strip()
    dangerous_rules = write_rules(tmp_path, 2, '[[rule]]\naction = "allow"').read_bytes()
    expected_statuses = {
        ("GET", "/v1/rules", None): 503,
        ("GET", "/v1/rules?version=2", None): 503,
        ("GET", f"/v1/rules/servers?server={SERVER}", None): 503,
        ("GET", "/v1/rules/blocks", None): 503,
        ("POST", "/v1/rules/rollback", None): 503,
        ("POST", "/v1/rules", dangerous_rules): 503,
        ("POST", "/v1/rules/dry-run", dangerous_rules): 503,
        ("GET", "/v1/rules?version=1", None): 200,
        ("GET", "/v1/rules?local=1", None): 200,
    }
    tracker_pids = [node["pid"] for node in cluster.get_nodes().values() if node["role"] == "tracker"]
    try:
        for pid in tracker_pids:
            pause_process(pid)
        with ThreadPoolExecutor(len(expected_statuses)) as pool:
            replies = {
                (method, path, body): pool.submit(send_request, cluster, "admin_address", method, path, token, body)
                for method, path, body in expected_statuses
            }
    finally:
        for pid in tracker_pids:
            os.kill(pid, signal.SIGCONT)
    assert {request: reply.result()[0] for request, reply in replies.items()} == expected_statuses


def restore_shown_rules(cluster: LocalCluster) -> None:
    (cluster.directory / "rules.toml").write_text(cluster.run("rules", "show").stdout)
    cluster.stop()
    cluster.restore()
    cluster.start()


def test_edits_of_a_restored_backup_survive_a_push(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "add-server", SERVER, "udp/1")
    cluster.run("rules", "block", CLIENT, "--for", "1h")
    cluster.run("rules", "mode", SERVER, "observe")
    restore_shown_rules(cluster)
    cluster.run("rules", "push", write_rules(tmp_path, 5))
    assert get_active_rules(cluster).keys() >= {"server", "rule", "modes"}


def test_edits_of_a_files_servers_survive_a_restore_and_a_push(cluster: LocalCluster, tmp_path: Path) -> None:
    tables = "".join(f'[[server]]\naddress = "198.51.100.{host}"\nservices = "udp/1"\n' for host in (21, 22))
    cluster.run("rules", "push", write_rules(tmp_path, 2, tables))
    cluster.run("rules", "add-server", "198.51.100.21", "udp/2", "--replace")
    cluster.run("rules", "remove-server", "198.51.100.22")
    restore_shown_rules(cluster)
    cluster.run("rules", "push", write_rules(tmp_path, 5, tables))
    [server] = get_active_rules(cluster)["server"]
    assert (server["address"], server["services"]) == ("198.51.100.21", ["udp/2"])


def test_a_restore_keeps_the_origins_at_a_shared_address_and_of_replaced_edits(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    table = '[[server]]\naddress = "198.51.100.{}"\nname = "{}"\nservices = "udp/1"\n'
    cluster.run("rules", "push", write_rules(tmp_path, 2, table.format(21, "from a file")))
    cluster.run("rules", "add-server", "198.51.100.21", "udp/2", "--name", "from an edit")
    cluster.run("rules", "add-server", "198.51.100.22", "udp/1", "--name", "removed")
    cluster.run("rules", "remove-server", "removed")
    restore_shown_rules(cluster)
    cluster.run("rules", "push", write_rules(tmp_path, 6, table.format(22, "removed")))
    assert [server["name"] for server in get_active_rules(cluster)["server"]] == ["from an edit"]


def test_diff_of_a_stale_file_shows_the_edit_that_its_push_overwrites(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "add-server", SERVER, "udp/1")
    path = write_rules(tmp_path, 1, f'[[server]]\naddress = "{SERVER}"\nservices = "udp/2"\n')
    assert "udp/2" in cluster.run("rules", "diff", path).stdout


def test_import_that_closes_the_ports_of_many_sessions_needs_confirmation(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    import_sessions(cluster, tmp_path, server_port=27015)
    inventory = tmp_path / "servers.csv"
    inventory.write_text(f"address\n{SERVER}:270\n198.51.100.200:270\n")
    assert "50 of the 50" in cluster.run("rules", "import", inventory, expected_exit_code=1).stderr
    cluster.run("rules", "import", inventory, "--confirm")


def test_update_keeps_the_omitted_settings(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "push", write_rules(tmp_path, 2, "[limits.large]"))
    cluster.run("rules", "add-server", SERVER, "udp/1", "--name", "first", "--limits", "large")
    cluster.run("rules", "add-server", SERVER, "udp/2", "--replace")
    inventory = tmp_path / "servers.csv"
    inventory.write_text(f"address,services\n{SERVER},udp/3\n")
    cluster.run("rules", "import", inventory)
    [server] = cluster.run_json("rules", "show-server", SERVER)["servers"]
    assert (server["name"], server["limits"], server["services"]) == ("first", "large", ["udp/3"])


def test_customers_share_an_address(cluster: LocalCluster) -> None:
    cluster.run("rules", "add-server", SERVER, "udp/27015:source", "--name", "first")
    cluster.run("rules", "add-server", SERVER, "udp/27016", "--name", "second")
    overlapping = ("rules", "add-server", SERVER, "udp/27000-27015", "--name", "third", "--replace")
    assert "overlaps" in cluster.run(*overlapping, expected_exit_code=1).stderr
    second = {"address": SERVER, "name": "second", "services": ["udp/27016"], "limits": "default", "mode": "enforce"}
    assert cluster.run_json("rules", "show-server", "second") == {"version": 3, "servers": [second]}
    assert f'added server {SERVER} "second"' in cluster.run("rules", "diff", 2, 3).stdout
    cluster.run("rules", "remove-server", "first")
    assert cluster.run_json("rules", "show-server", SERVER)["servers"] == [second]
    assert "no listed server" in cluster.run("rules", "show-server", "first", expected_exit_code=1).stderr


def test_history_names_the_rules_and_limits_that_applied_then(cluster: LocalCluster, tmp_path: Path) -> None:
    def get_causes(client: str = CLIENT, *period: str) -> list[str]:
        history = cluster.run_json("sessions", "history", "--client", client, *period)
        assert not [event for event in history["events"] if event["kind"].startswith(("rules", "health"))]
        return sorted(cause["description"].split(" drops")[0] for cause in history["causes"])

    Network(cluster).establish_session(40000)
    assert get_causes() == []
    tables = f"""[limits.default]\nsession_cap = "all"\n[lists.banned]\nprefixes = "{CLIENT}"
[[rule]]\nname = "banned"\naction = "block"\nsource = "@banned"
[[rule]]\nname = "unrelated"\naction = "block"\nsource = "192.0.2.1"
"""
    cluster.run("rules", "push", write_rules(tmp_path, 2, tables))
    cluster.run("rules", "rollback")
    cluster.run("rules", "block", CLIENT, "--for", "1h")
    expected = ["limits.default.session_cap", "the rule banned", f"the rule timed-block-{CLIENT}"]
    assert get_causes() == expected
    cluster.run("rules", "unblock", CLIENT)
    cluster.stop()
    cluster.start()
    assert get_causes(CLIENT, "--at", "0s") == expected
    assert get_causes(CLIENT, "--since", "0s") == get_causes("192.0.2.2") == []


def test_command_repeats_a_change_whose_node_dies(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "push", write_rules(tmp_path, 2))
    nodes = cluster.get_nodes()
    pause_process(nodes["filter-2"]["pid"])  # The reply then waits for this filter's lease to end.
    try:
        with ThreadPoolExecutor() as pool:
            rollback = pool.submit(cluster.run_json, "rules", "rollback")
            wait_until(lambda: "rule set 3 activated" in cluster.read_logs()["tracker-2"])
            os.kill(nodes["tracker-1"]["pid"], signal.SIGKILL)
            assert rollback.result()["version"] == 3
    finally:
        os.kill(nodes["filter-2"]["pid"], signal.SIGCONT)
    assert get_active_rules(cluster)["version"] == 3


def test_a_generated_file_marks_no_server_as_edited(tmp_path: Path) -> None:
    (tmp_path / "policy.toml").write_text('version = 1\n[[protected]]\nprefix = "198.51.100.0/24"\n')
    (tmp_path / "servers.csv").write_text("address,services\n198.51.100.20,udp/27015\n")
    text = run_seawall("rules", "import", tmp_path / "servers.csv", "--rules", tmp_path / "policy.toml").stdout
    assert "198.51.100.20" in text
    assert "[edited]" not in text


def test_replacing_the_servers_of_a_shared_address_needs_confirmation(cluster: LocalCluster, tmp_path: Path) -> None:
    servers = (f'[[server]]\nname = "game-{port}"\naddress = "{SERVER}"\nservices = "udp/{port}"\n' for port in (1, 2))
    cluster.run("rules", "push", write_rules(tmp_path, 100, "".join(servers)), "--confirm")
    import_sessions(cluster, tmp_path, 1)

    def replace_servers(removed_servers: list[str]) -> int:
        edit = {"remove": removed_servers, "add": [{"name": "game-3", "address": SERVER, "services": ["udp/3"]}]}
        return cluster.send_admin_request("tracker-1", "POST", "/v1/rules/servers", edit)[0]

    assert replace_servers(["game-1", "game-2"]) == 409
    assert replace_servers([SERVER]) == 409

    # A removal alone closes ports only if the prefix does not open them.
    path = tmp_path / "pushed.toml"
    path.write_text(path.read_text().replace("version = 100", "version = 101").replace("udp/*", "udp/3"))
    cluster.run("rules", "push", path)
    assert "established sessions" in cluster.run("rules", "remove-server", SERVER, expected_exit_code=1).stderr
    cluster.run("rules", "remove-server", SERVER, "--confirm")

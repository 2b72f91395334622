"""Rule changes that a client repeats until it gets an answer."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, wait_until
from test_lost_change_log import SERVERS, change_rules, write_rules
from test_rules import get_server_addresses


def test_a_push_during_a_site_restart_keeps_the_inventory(create_cluster: Callable[..., LocalCluster]) -> None:
    server_count = 45_000  # The nodes elect a primary before they have compiled this many.
    cluster = create_cluster("--filters", 1)
    rules_path, inventory_path = cluster.directory / "pushed.toml", cluster.directory / "inventory.csv"
    policy = 'protected = [{ prefix = "10.0.0.0/16" }]\n'
    (cluster.directory / "rules.toml").write_text(f"version = 1\n{policy}")
    rows = (f"10.0.{index >> 8}.{index & 255},udp/{1000 + index}\n" for index in range(server_count))
    inventory_path.write_text("address,services\n" + "".join(rows))
    cluster.start().run("rules", "import", inventory_path)

    def push_until_accepted() -> None:
        deadline = time.monotonic() + 60
        while (result := cluster.run("rules", "push", rules_path, expected_exit_code=None)).returncode != 0:
            assert time.monotonic() < deadline, result.stderr

    for version in (100, 200, 300):
        rules_path.write_text(f"version = {version}\n{policy}")
        cluster.stop()
        cluster.start_supervisor()
        with ThreadPoolExecutor() as executor:
            for future in [executor.submit(push_until_accepted) for _ in range(3)]:
                future.result()
        cluster.wait_until_ready()
        assert len(get_server_addresses(cluster)) == server_count


def test_a_push_during_a_restore_keeps_the_inventory(create_cluster: Callable[..., LocalCluster]) -> None:
    server_count = 45_000  # The primary accepts rules.toml long before a node has compiled and stored this many.
    cluster = create_cluster("--filters", 1)
    rules_path, inventory_path = cluster.directory / "rules.toml", cluster.directory / "inventory.csv"
    policy = 'protected = [{ prefix = "10.0.0.0/16" }]\n'
    rules_path.write_text(f"version = 1\n{policy}")
    rows = (f"10.0.{index >> 8}.{index & 255},udp/{1000 + index}\n" for index in range(server_count))
    inventory_path.write_text("address,services\n" + "".join(rows))
    cluster.start().run("rules", "import", inventory_path)
    rules_path.write_text(cluster.run("rules", "show").stdout)
    cluster.stop()
    cluster.restore()
    pushed_path = cluster.directory / "pushed.toml"
    pushed_path.write_text(f"version = 100\n{policy}")

    cluster.start_supervisor()
    deadline = time.monotonic() + 60
    while (result := cluster.run("rules", "push", pushed_path, expected_exit_code=None)).returncode != 0:
        assert time.monotonic() < deadline, result.stderr
    cluster.wait_until_ready()
    assert len(get_server_addresses(cluster)) == server_count


def test_a_push_repairs_a_site_without_rules_and_one_filter(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 2).start()
    change_rules(cluster, "push", write_rules(cluster, 2, SERVERS))
    cluster.stop()
    for path in [*cluster.directory.glob("data/*/rules*"), cluster.directory / "rules.toml"]:
        path.unlink()
    cluster.start_nodes("tracker-1", "tracker-2", "tracker-3", "filter-1")
    wait_until(lambda: cluster.run("cluster", "recover", expected_exit_code=None).returncode == 0)
    rules_path = write_rules(cluster, 10, SERVERS[:1])
    wait_until(lambda: cluster.run("rules", "push", rules_path, expected_exit_code=None).returncode == 0)
    assert get_server_addresses(cluster) == SERVERS[:1]


def test_a_push_replaces_an_initial_file_that_does_not_compile(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    text = 'version = 1\nprotected = [{ prefix = "198.51.100.0/24" }]\n'
    for bit in range(16):  # Each of the 65,536 ports matches another combination of rules.
        ports = [f"{first}-{first + (1 << bit) - 1}" for first in range(1 << bit, 1 << 16, 2 << bit)]
        text += f'[[rule]]\nname = "bit-{bit}"\naction = "deny"\nprotocol = "udp"\nsource_port = {json.dumps(ports)}\n'
    (cluster.directory / "rules.toml").write_text(text)
    cluster.start_supervisor()
    rules_path = write_rules(cluster, 2, SERVERS)
    wait_until(lambda: cluster.run("rules", "push", rules_path, expected_exit_code=None).returncode == 0)
    assert "the rules overlap" in "".join(cluster.read_logs().values())


def test_a_retried_rollback_needs_no_history(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1).start()
    change_rules(cluster, "push", write_rules(cluster, 2, SERVERS[:1]))
    change_rules(cluster, "push", write_rules(cluster, 3, SERVERS))
    request_path = "/v1/rules/rollback?request_id=1"
    assert cluster.send_admin_request("tracker-1", "POST", request_path)[0] == 200
    wait_until(lambda: list(cluster.directory.glob("data/filter-1/rules-*[-0]4")))
    for path in cluster.directory.glob("data/filter-1/rules-*[-0][123]"):
        path.unlink()
    cluster.stop()
    cluster.start()

    status, body = cluster.send_admin_request("filter-1", "POST", request_path)
    assert (status, json.loads(body)) == (200, {"version": 4, "changed": True, "restored_version": 2})
    assert get_server_addresses(cluster) == SERVERS[:1]

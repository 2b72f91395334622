"""`seawall cluster` on real nodes.

seawall cluster --> seawall up --> trackers and filters <-- Network (probe_network.py)
"""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import SEAWALL, LocalCluster, pause_process, wait_until
from probe_network import Network


def list_roster(cluster: LocalCluster) -> dict[str, dict[str, object]]:
    return {node["name"]: node for node in cluster.run_json("cluster", "list")["nodes"]}


def test_a_filter_is_added_and_another_removed(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text("# Operator's note\n" + config_path.read_text())
    removed_pid = cluster.get_nodes()["filter-1"]["pid"]

    cluster.run("cluster", "add", "filter-3", "--role", "filter")
    cluster.wait_until_ready()
    cluster.run("cluster", "remove", "filter-1")
    wait_until(lambda: not Path(f"/proc/{removed_pid}").exists())

    assert set(list_roster(cluster)) == {"tracker-1", "tracker-2", "tracker-3", "filter-2", "filter-3"}
    assert set(cluster.get_nodes()) == set(list_roster(cluster))
    assert config_path.read_text().startswith("# Operator's note\n")
    network.require_session_everywhere(40000)
    network.establish_session(40001)


def test_a_third_voter_joins_and_takes_over_from_a_removed_primary(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--trackers", 2, "--filters", 1).start()
    network = Network(cluster)
    network.establish_session(40000)

    cluster.run("cluster", "add", "tracker-3", "--role", "tracker")
    cluster.wait_until_ready()
    assert list_roster(cluster)["tracker-3"]["is_voter"]
    cluster.run("cluster", "remove", cluster.get_nodes()["filter-1"]["primary"])
    cluster.wait_until_ready()

    network.require_session_everywhere(40000)
    network.establish_session(40001)


def test_a_voter_moves_to_another_address_with_an_empty_disk(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    shutil.rmtree(cluster.directory / "data" / "tracker-2")

    cluster.run("cluster", "replace", "tracker-2", "--address", "127.0.3.1", "--second-address", "127.0.3.2")
    cluster.wait_until_ready()
    moved = cluster.get_nodes()["tracker-2"]
    assert moved["packet_address"].startswith("127.0.3.1:")
    assert moved["session_count"] == 1

    cluster.run("drain", "tracker-1")
    network.establish_session(40001)


def test_a_changed_worker_count_is_published_at_the_next_start(cluster: LocalCluster) -> None:
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace("workers = 1", "workers = 2", 1))
    os.kill(cluster.get_nodes()["tracker-1"]["pid"], signal.SIGTERM)
    wait_until(lambda: list_roster(cluster)["tracker-1"]["worker_count"] == 2)


def test_a_refused_change_alters_nothing(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--trackers", 2, "--filters", 1).start()
    config_text = (cluster.directory / "cluster.toml").read_text()
    roster = list_roster(cluster)
    for arguments, expected_text in (
        (("remove", "filter-1"), "no filter"),
        (("remove", "tracker-1"), "voting trackers"),
        (("remove", "filter-7"), "no node named"),
        (("add", "filter-1", "--role", "filter"), "already exists"),
        (("add", "filter-2"), "--role"),
        (("add", "../name", "--role", "filter"), "letters"),
        (("replace", "filter-1", "--address", "host"), "host"),
    ):
        assert expected_text in cluster.run("cluster", *arguments, expected_exit_code=1).stderr
    assert (cluster.directory / "cluster.toml").read_text() == config_text
    assert list_roster(cluster) == roster
    cluster.wait_until_ready()


@pytest.mark.parametrize("arguments", [["remove"], ["replace", "--address=127.0.3.1", "--second-address=127.0.3.2"]])
def test_a_planned_change_holds_no_expiry(cluster: LocalCluster, arguments: list[str]) -> None:
    cluster.run("cluster", *arguments, "filter-2")
    cluster.wait_until_ready()
    wait_until(lambda: "filter-2 left" in cluster.read_logs()["tracker-1"])
    assert not cluster.get_nodes()["tracker-1"]["is_holding"]


def test_concurrent_changes_all_reach_the_cluster_file(cluster: LocalCluster) -> None:
    with subprocess.Popen([SEAWALL, "cluster", "remove", "filter-1", "--cluster", cluster.directory]) as removal:
        wait_until(lambda: "draining" in cluster.read_logs()["filter-1"])
        cluster.run("cluster", "add", "filter-3", "--role", "filter")
    assert removal.returncode == 0
    assert set(cluster.get_nodes()) == set(list_roster(cluster)) > {"filter-2", "filter-3"}


def test_an_addition_that_cannot_be_saved_changes_nothing_and_can_be_repeated(cluster: LocalCluster) -> None:
    config_path = cluster.directory / "cluster.toml"
    if os.geteuid() == 0:
        os.chown(config_path, 65534, 65534)
    old_text, old_status = config_path.read_text(), config_path.stat()
    arguments = ["cluster", "add", "filter-3", "--role", "filter"]
    script = 'trap "" XFSZ; ulimit -f 0; exec "$@"'
    command = ["sh", "-c", script, "sh", SEAWALL, *arguments, "--cluster", cluster.directory]
    assert "cannot write" in subprocess.run(command, capture_output=True, text=True).stderr
    assert "filter-3" not in list_roster(cluster)

    for _ in range(2):  # The second time, only the file lacks the node.
        config_path.write_text(old_text)
        cluster.run(*arguments)
        assert "filter-3" in config_path.read_text()
    assert (config_path.stat().st_uid, config_path.stat().st_gid) == (old_status.st_uid, old_status.st_gid)


def test_a_new_filter_does_not_inherit_the_bypass_of_a_removed_one(cluster: LocalCluster) -> None:
    removed_pid = cluster.get_nodes()["filter-2"]["pid"]
    cluster.run("bypass", "on", "--name", "filter-2")
    cluster.run("cluster", "remove", "filter-2")
    wait_until(lambda: not Path(f"/proc/{removed_pid}").exists())
    cluster.run("cluster", "add", "filter-2", "--role", "filter")
    cluster.wait_until_ready()
    assert not Network(cluster).is_forwarded(cluster.get_nodes()["filter-2"], 40000)


def test_the_api_stores_a_node_name_without_white_space(cluster: LocalCluster) -> None:
    node = list_roster(cluster)["filter-2"] | {"id": 20, "name": " filter-9 "}
    node |= {key: f"127.0.9.{index + 1}:9000" for index, key in enumerate(node) if key.endswith("_address")}
    assert cluster.send_admin_request("tracker-1", "POST", "/v1/cluster/nodes", node)[0] == 200
    wait_until(lambda: "filter-9" in list_roster(cluster))


def test_a_forced_recovery_starts_two_voters_without_the_filters(cluster: LocalCluster) -> None:
    Network(cluster).establish_session(40000)
    assert "needs no recovery" in cluster.run("cluster", "recover", expected_exit_code=1).stderr
    cluster.stop()
    names = ("tracker-1", "tracker-2")
    cluster.start_nodes(*names)
    wait_until(lambda: all(cluster.get_nodes()[name]["state"] == "down" for name in names))
    cluster.run("cluster", "recover")
    wait_until(lambda: all(cluster.get_nodes()[name]["state"] == "ready" for name in names))
    assert cluster.get_nodes()["tracker-1"]["session_count"] == 1


def test_a_filter_that_the_quorum_needs_is_neither_replaced_nor_removed(
    create_cluster: Callable[..., LocalCluster],
) -> None:
    cluster = create_cluster("--filters", 3)
    cluster.start_nodes(*cluster.get_nodes())
    cluster.wait_until_ready()
    roster = list_roster(cluster)
    cluster.stop_nodes("tracker-3", "filter-3")
    wait_until(lambda: [node["state"] for node in cluster.get_nodes().values()].count("ready") == 4)
    for command in ("replace", "remove"):
        assert "too few to change the rules" in cluster.run("cluster", command, "filter-2", expected_exit_code=1).stderr
    assert list_roster(cluster) == roster
    cluster.run("rules", "block", "203.0.113.9", "--for", "1m")


def test_the_last_bypassed_filter_without_a_table_refuses_a_drain(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    cluster.start_nodes("filter-1")
    wait_until(lambda: cluster.get_nodes()["filter-1"]["state"] == "down")
    cluster.run("bypass", "on", "--name", "filter-1")
    cluster.run("drain", "filter-1", expected_exit_code=1)
    assert cluster.get_nodes()["filter-1"]["state"] == "degraded"


def test_the_last_filter_stays_drained_and_running_after_a_forced_drain_and_an_unforced_stop(
    create_cluster: Callable[..., LocalCluster],
) -> None:
    cluster = create_cluster("--filters", 1).start()
    cluster.run("drain", "filter-1", "--force")
    assert "no ready filter" in cluster.send_admin_request("filter-1", "POST", "/v1/stop")[1]
    assert cluster.get_nodes()["filter-1"]["is_draining"]


def test_up_restarts_a_node_that_was_replaced_while_paused(cluster: LocalCluster) -> None:
    pid = cluster.get_nodes()["filter-2"]["pid"]
    pause_process(pid)
    wait_until(lambda: not all(peer["is_reachable"] for peer in cluster.get_nodes()["tracker-1"]["peers"]))
    cluster.run("cluster", "replace", "filter-2", "--address", "127.0.3.1", "--second-address", "127.0.3.2")
    os.kill(pid, signal.SIGCONT)
    wait_until(lambda: cluster.get_nodes()["filter-2"]["state"] == "ready")
    assert not Path(f"/proc/{pid}").exists()


def test_a_stop_after_a_forced_drain_keeps_the_quorum(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    cluster.start_nodes(*cluster.get_nodes())
    cluster.wait_until_ready()
    cluster.run("drain", "tracker-2", "--force")
    cluster.stop_nodes("tracker-3")
    wait_until(lambda: cluster.get_nodes()["tracker-1"]["state"] == "ready")
    cluster.processes["tracker-2"].send_signal(signal.SIGTERM)
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.processes["tracker-2"].wait(5)
    assert cluster.processes["tracker-2"].poll() is None


def test_a_filter_is_not_added_if_that_ends_rule_changes(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 3)
    cluster.start_nodes(*cluster.get_nodes())
    cluster.wait_until_ready()
    cluster.stop_nodes("tracker-3", "filter-3")
    wait_until(lambda: [node["state"] for node in cluster.get_nodes().values()].count("ready") == 4)
    assert cluster.run("cluster", "add", "filter-4", "--role", "filter", expected_exit_code=None).returncode == 1

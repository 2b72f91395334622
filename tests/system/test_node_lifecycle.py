"""Starting, draining, stopping and bypassing real nodes.

seawall up --> 3 trackers and 2 filters <-- Network (probe_network.py)
"""

import ctypes
import json
import os
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import LocalCluster, find_thread_id, pause_process, wait_until
from paused_thread import PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_SEIZE, WAIT_FOR_ANY_THREAD
from probe_network import ACK, Network, build_tcp_packet


def wait_for_state(cluster: LocalCluster, name: str, state: str) -> None:
    wait_until(lambda: cluster.get_nodes()[name]["state"] == state)


def wait_for_restart(cluster: LocalCluster, name: str, old_pid: int) -> None:
    wait_until(lambda: cluster.get_nodes()[name]["pid"] not in (None, old_pid))
    cluster.wait_until_ready()


def test_sigterm_restarts_each_role_without_a_hold(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    for name in ("filter-1", cluster.get_nodes()["filter-1"]["primary"]):
        pid = cluster.get_nodes()[name]["pid"]
        os.kill(pid, signal.SIGTERM)
        wait_for_restart(cluster, name, pid)
    network.require_session_everywhere(40000)
    network.establish_session(40001)
    events = [json.loads(line).get("event") for log in cluster.read_logs().values() for line in log.splitlines()]
    assert "member_left" in events
    assert "member_lost" not in events


def test_a_drained_filter_keeps_forwarding_and_returns(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    cluster.run("drain", "filter-1")
    drained = cluster.get_nodes()["filter-1"]
    assert (drained["state"], drained["is_draining"]) == ("down", True)
    assert network.is_forwarded(drained, 40000)

    cluster.run("drain", "filter-1", "--resume")
    resumed = cluster.get_nodes()["filter-1"]
    assert (resumed["state"], resumed["pid"]) == ("ready", drained["pid"])


def test_a_drain_that_breaks_the_quorum_needs_force(cluster: LocalCluster) -> None:
    cluster.run("drain", "tracker-1")
    assert "two ready voters" in cluster.run("drain", "tracker-2", expected_exit_code=1).stderr
    assert not cluster.get_nodes()["tracker-2"]["is_draining"]
    cluster.run("drain", "tracker-2", "--force")
    assert cluster.get_nodes()["tracker-2"]["state"] == "down"


def test_sigterm_of_the_last_filter_waits_until_it_is_safe(cluster: LocalCluster) -> None:
    cluster.run("drain", "filter-1")
    pid = cluster.get_nodes()["filter-2"]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-2"])
    last_filter = cluster.get_nodes()["filter-2"]
    assert (last_filter["pid"], last_filter["is_draining"]) == (pid, False)

    cluster.run("drain", "filter-1", "--resume")
    wait_for_restart(cluster, "filter-2", pid)


def test_drained_filter_returns_when_the_last_other_one_fails(cluster: LocalCluster) -> None:
    pid = cluster.get_nodes()["filter-2"]["pid"]
    cluster.run("drain", "filter-1")
    pause_process(pid)
    try:
        wait_until(
            lambda: json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])["state"] == "ready", 10
        )
    finally:
        os.kill(pid, signal.SIGCONT)


def test_drained_filter_is_usable_while_no_other_node_answers(cluster: LocalCluster, connect_router) -> None:
    def get_status() -> dict:
        return json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])

    connect_router(cluster)
    network = Network(cluster)
    network.establish_session(40000)
    cluster.run("drain", "filter-1")
    nodes = cluster.get_nodes()
    drained = nodes.pop("filter-1")
    try:
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGSTOP)
        wait_until(lambda: get_status()["state"] != "down")
        wait_until(lambda: get_status()["connected_router_count"] == 1)
        assert network.is_forwarded(drained, 40000)
    finally:
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGCONT)


def test_a_standby_filter_stays_if_its_first_packet_follows_sigterm(cluster: LocalCluster, connect_router) -> None:
    def is_standby() -> bool:
        status = json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])
        return status["state"] == "degraded" and status["connected_router_count"] == 1

    def is_stop_refused() -> bool:
        return "the stop is refused" in cluster.read_logs()["filter-1"]

    connect_router(cluster)
    network = Network(cluster)
    network.establish_session(40000)
    cluster.run("drain", "filter-1")
    nodes = cluster.get_nodes()
    drained = nodes.pop("filter-1")
    try:
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGSTOP)
        wait_until(is_standby)
        os.kill(drained["pid"], signal.SIGTERM)
        time.sleep(0.5)  # The first packet must arrive during the stop's 3 s wait for a primary.
        wait_until(lambda: network.is_forwarded(drained, 40000))
        # A router sends only while its BFD session is up.
        wait_until(lambda: is_stop_refused() or not is_standby() or not network.is_forwarded(drained, 40000))
        assert is_stop_refused(), "the only usable filter stopped forwarding"
        assert network.is_forwarded(drained, 40000)
    finally:
        for node in nodes.values():
            os.kill(node["pid"], signal.SIGCONT)


def test_sigterm_does_not_stop_a_drained_filter_whose_replacement_has_left(cluster: LocalCluster) -> None:
    pid = cluster.get_nodes()["filter-1"]["pid"]
    cluster.run("drain", "filter-1")
    cluster.run("drain", "filter-2", "--force")

    def list_filter_states() -> list[str]:
        voters = [node for node in cluster.get_nodes().values() if node.get("is_voter")]
        return [peer["state"] for node in voters for peer in node["peers"] if peer["name"] == "filter-2"]

    wait_until(lambda: list_filter_states() == ["down"] * 3)
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-1"])
    cluster.run("drain", "filter-2", "--resume")
    wait_for_restart(cluster, "filter-1", pid)


def test_sigterm_does_not_stop_a_drained_voter_that_the_quorum_now_needs(cluster: LocalCluster) -> None:
    nodes = cluster.get_nodes()
    cluster.run("drain", "tracker-1")
    pause_process(nodes["tracker-2"]["pid"])
    try:
        wait_until(lambda: not all(peer["is_reachable"] for peer in cluster.get_nodes()["tracker-3"]["peers"]))
        os.kill(nodes["tracker-1"]["pid"], signal.SIGTERM)
        wait_until(lambda: "the stop is refused" in cluster.read_logs()["tracker-1"])
    finally:
        os.kill(nodes["tracker-2"]["pid"], signal.SIGCONT)
    wait_for_restart(cluster, "tracker-1", nodes["tracker-1"]["pid"])


@pytest.mark.parametrize("request_kind", ["drain", "sigterm"])
def test_a_filter_stays_while_a_router_keeps_sending_sessions(cluster: LocalCluster, request_kind: str) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    node = cluster.get_nodes()["filter-1"]
    with network.repeat_packet(node, build_tcp_packet(40000, ACK, 1001, 5001, is_inbound=True)):
        if request_kind == "drain":
            assert "a router has not moved" in cluster.run("drain", "filter-1", expected_exit_code=1).stderr
            assert not cluster.get_nodes()["filter-1"]["is_draining"]
            return
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-1"])
    wait_for_restart(cluster, "filter-1", node["pid"])


def test_a_filter_stays_while_a_router_sends_a_sparse_session(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    packet = build_tcp_packet(40000, ACK, 1001, 5001, is_inbound=True)
    with network.repeat_packet(cluster.get_nodes()["filter-1"], packet, interval_seconds=0.5):
        result = cluster.run("drain", "filter-1", expected_exit_code=None)
    assert "a router has not moved" in result.stderr, result.stdout


def test_a_router_without_bfd_counts_as_moved_after_5_seconds_of_silence(cluster: LocalCluster) -> None:
    """A limit of docs/promises.md. The drained filter forwards the session's next packet, unless it is stopped."""
    network = Network(cluster)
    network.establish_session(40000)
    node = cluster.get_nodes()["filter-1"]
    time_before_packet = time.monotonic()
    assert network.is_forwarded(node, 40000)
    cluster.run("drain", "filter-1")
    assert time.monotonic() - time_before_packet >= 5
    assert network.is_forwarded(node, 40000)


def test_a_drained_node_changes_the_rules_and_exports_its_sessions(cluster: LocalCluster) -> None:
    Network(cluster).establish_session(40000)
    cluster.run("drain", "filter-1")
    for query in ("source=12.0.0.0/8&dry_run=1", "source=12.0.0.0/8"):
        status, reply = cluster.send_admin_request("filter-1", "POST", f"/v1/rules/block?for=1h&{query}")
        assert status == 200, reply
    assert ",40000," in cluster.send_admin_request("filter-1", "GET", "/v1/sessions/export")[1]


def test_a_stop_that_the_quorum_forbids_stays_refused_while_no_primary_answers(cluster: LocalCluster) -> None:
    nodes = cluster.get_nodes()

    def get_status() -> dict:
        return json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])

    pause_process(nodes["tracker-3"]["pid"])  # `up` continues the nodes when it stops.
    wait_until(lambda: any(peer["is_lost"] for peer in get_status()["peers"]))
    os.kill(nodes["filter-1"]["pid"], signal.SIGTERM)
    wait_until(lambda: "2 of 3 voters and 1 of 2 filters" in cluster.read_logs()["filter-1"])
    pause_process(nodes["tracker-2"]["pid"])
    wait_until(
        lambda: "no primary answers, and stopping filter-1 would leave 2 of 3" in cluster.read_logs()["filter-1"]
    )
    assert (get_status()["pid"], get_status()["is_draining"]) == (nodes["filter-1"]["pid"], False)

    for name in ("tracker-2", "tracker-3"):
        os.kill(nodes[name]["pid"], signal.SIGCONT)
    wait_for_restart(cluster, "filter-1", nodes["filter-1"]["pid"])


def test_a_bypassed_filter_without_a_table_exports_nothing(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster("--filters", 1)
    backup = tmp_path / "sessions.csv"
    backup.write_text("the earlier export")
    cluster.start_nodes("filter-1")
    wait_for_state(cluster, "filter-1", "down")
    cluster.run("bypass", "on", "--all")
    wait_for_state(cluster, "filter-1", "degraded")
    cluster.run("sessions", "export", backup, expected_exit_code=1)
    assert cluster.send_admin_request("filter-1", "GET", "/v1/sessions/export")[0] == 503
    assert backup.read_text() == "the earlier export"


def test_without_a_quorum_only_a_spare_filter_stops(cluster: LocalCluster) -> None:
    pids = {name: node["pid"] for name, node in cluster.get_nodes().items()}
    for name in ("tracker-1", "tracker-2", "filter-2"):
        pause_process(pids[name])  # `up` continues them when it stops.
    wait_for_state(cluster, "filter-1", "degraded")
    os.kill(pids["filter-1"], signal.SIGTERM)
    wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-1"])
    os.kill(pids["filter-2"], signal.SIGCONT)
    wait_until(lambda: not Path(f"/proc/{pids['filter-1']}").exists())


def test_resume_cancels_a_refused_stop(cluster: LocalCluster) -> None:
    cluster.run("drain", "filter-1")
    pid = cluster.get_nodes()["filter-2"]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: "the stop is refused" in cluster.read_logs()["filter-2"])
    output = cluster.run("drain", "filter-2", "--resume").stdout
    cluster.run("drain", "filter-1", "--resume")
    time.sleep(2)  # A pending stop is retried four times per second.
    node = cluster.get_nodes()["filter-2"]
    assert (node["pid"], node["is_draining"]) == (pid, False)
    assert "stop is cancelled" in output


def test_sessions_survive_a_stop_of_the_whole_cluster(create_cluster: Callable[..., LocalCluster]) -> None:
    # At this capacity the paced first image takes seconds, so the stop comes before it is complete.
    cluster = create_cluster("--filters", 2, "--max-sessions", 5_000_000).start()
    network = Network(cluster)
    network.establish_session(40000)
    cluster.stop()
    cluster.start()
    network.require_session_everywhere(40000)


def test_a_router_with_a_node_role_watches_only_those_nodes(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    with (cluster.directory / "cluster.toml").open("a") as config:
        config.write('[[router]]\naddress = "127.0.0.9"\nbfd_address = "127.0.0.9:13784"\nnode_role = "tracker"\n')
    nodes = cluster.start().get_nodes()
    assert (nodes["filter-1"]["router_count"], nodes["tracker-1"]["router_count"]) == (1, 2)


def test_the_bypass_needs_no_tracker_and_survives_a_restart(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    network = Network(cluster)
    for setting, state_before, state_after in (("on", "down", "degraded"), ("off", "degraded", "down")):
        cluster.start_nodes("filter-1")
        wait_for_state(cluster, "filter-1", state_before)
        assert network.is_forwarded(cluster.get_nodes()["filter-1"], 40000) == (setting == "off")
        cluster.run("bypass", setting, "--all")
        node = cluster.get_nodes()["filter-1"]
        assert node["state"] == state_after
        assert network.is_forwarded(node, 40000) == (setting == "on")
        assert cluster.stop_nodes("filter-1", signal_number=signal.SIGINT) == [0]


def test_a_node_refuses_a_wrong_name_a_second_process_and_a_foreign_disk(
    cluster: LocalCluster, create_cluster: Callable[..., LocalCluster]
) -> None:
    assert "filter-9" in cluster.run("filter", "--name", "filter-9", expected_exit_code=1).stderr
    assert "is a tracker" in cluster.run("filter", "--name", "tracker-1", expected_exit_code=1).stderr
    assert "process" in cluster.run("filter", "--name", "filter-1", expected_exit_code=1).stderr
    cluster.wait_until_ready()
    cluster.stop()

    other = create_cluster()
    shutil.copytree(cluster.directory / "data", other.directory / "data")
    assert "cluster" in other.run("tracker", "--name", "tracker-1", expected_exit_code=1).stderr


def test_a_frozen_worker_takes_its_node_down_and_blocks_the_rule_acknowledgement(cluster: LocalCluster) -> None:
    worker = find_thread_id(cluster.get_nodes()["filter-1"]["pid"], "worker-0")
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(rules_path.read_text().replace("version = 1", "version = 2", 1))
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, worker, None, None) == ptrace(PTRACE_INTERRUPT, worker, None, None) == 0
    os.waitpid(worker, WAIT_FOR_ANY_THREAD)
    try:
        wait_for_state(cluster, "filter-1", "down")
        cluster.run("rules", "push", rules_path)
        nodes = cluster.get_nodes()
        assert "worker" in nodes["filter-1"]["reason"]
        assert (nodes["filter-1"]["rule_version"], nodes["filter-2"]["rule_version"]) == (1, 2)
    finally:
        ptrace(PTRACE_DETACH, worker, None, None)
    cluster.wait_until_ready()
    assert cluster.get_nodes()["filter-1"]["rule_version"] == 2


def test_a_node_with_less_capacity_stays_down_and_says_why(cluster: LocalCluster) -> None:
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().replace("max_sessions = 1000000", "max_sessions = 1000"))
    os.kill(cluster.get_nodes()["filter-1"]["pid"], signal.SIGTERM)
    wait_until(lambda: "max_sessions is below" in cluster.run("status").stdout)
    assert cluster.get_nodes()["filter-1"]["state"] == "down"

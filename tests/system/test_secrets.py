"""Rotation of the secrets on a loopback cluster."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import SEAWALL, LocalCluster, pause_process, run_seawall, wait_until
from probe_network import Network
from scenario_runner import finish_lab, read_scenario, start_lab
from test_admin_api import send_request
from test_earlier_files import RELEASED_FIXTURE, export_sessions, read_earlier_sessions
from test_scenarios import wait_for_timeline


def read_secrets(cluster: LocalCluster) -> dict[str, str]:
    return {path.name: path.read_text() for path in (cluster.directory / "secrets").iterdir()}


def is_token_accepted(cluster: LocalCluster, secrets: dict[str, str]) -> bool:
    return send_request(cluster, "admin_address", "GET", "/v1/status", secrets["admin.token"].strip())[0] == 200


def run_until_exit(cluster: LocalCluster, name: str) -> subprocess.CompletedProcess[str]:
    command = [SEAWALL, name.split("-")[0], "--name", name, "--cluster", cluster.directory]
    return subprocess.run(command, capture_output=True, text=True, timeout=10)


def test_rotation_replaces_every_file_and_restarts_nothing(cluster: LocalCluster) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    old_secrets, old_nodes = read_secrets(cluster), cluster.get_nodes()
    cluster.run("secrets", "rotate")

    new_secrets = read_secrets(cluster)
    assert new_secrets.keys() == old_secrets.keys()
    assert not any(old.strip() in new for old in old_secrets.values() for new in new_secrets.values())
    assert {path.stat().st_mode & 0o777 for path in (cluster.directory / "secrets").iterdir()} == {0o600}
    assert is_token_accepted(cluster, new_secrets) and not is_token_accepted(cluster, old_secrets)
    network.establish_session(40001)
    for name, node in cluster.get_nodes().items():
        assert (node["pid"], node["counters"]["peer_refusals"]) == (old_nodes[name]["pid"], 0)

    cluster.stop()
    cluster.start()
    for port in (40000, 40001):
        network.require_session_everywhere(port)


def test_a_released_directory_rotates_and_returns_to_its_files(create_cluster: Callable[..., LocalCluster], tmp_path):
    cluster = create_cluster()
    shutil.copytree(RELEASED_FIXTURE / "site", cluster.directory, dirs_exist_ok=True, copy_function=shutil.copyfile)
    shutil.copytree(cluster.directory / "secrets", tmp_path / "backup/secrets")
    old_secrets = read_secrets(cluster)
    for arguments in ([], ["--to", tmp_path / "backup"]):
        cluster.start().run("secrets", "rotate", *arguments)
        assert (read_secrets(cluster) == old_secrets) == bool(arguments)
        cluster.stop()
    assert export_sessions(cluster.start()) == read_earlier_sessions(RELEASED_FIXTURE)


def test_an_unfinished_rotation_accepts_both_and_survives_a_crash(cluster: LocalCluster) -> None:
    old_secrets = read_secrets(cluster)
    cluster.run("secrets", "rotate", "--keep-previous")
    new_secrets = read_secrets(cluster)
    os.kill(pid := cluster.get_nodes()["filter-2"]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_nodes()["filter-2"]["pid"] not in (None, pid))
    cluster.wait_until_ready()
    assert is_token_accepted(cluster, old_secrets) and is_token_accepted(cluster, new_secrets)
    cluster.run("secrets", "rotate")
    assert not is_token_accepted(cluster, old_secrets) and is_token_accepted(cluster, new_secrets)


def test_a_second_rotation_cannot_replace_an_unfinished_one(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("secrets", "rotate", "--keep-previous")
    secrets = read_secrets(cluster)
    other_directory = tmp_path / "other-operator"
    shutil.copytree(cluster.directory / "secrets", other_directory / "secrets")
    shutil.copy(cluster.directory / "cluster.toml", other_directory)
    (other_directory / "secrets/rotation.json").unlink()
    result = run_seawall("secrets", "rotate", "--cluster", other_directory, expected_exit_code=1)
    assert "is in another rotation" in result.stderr
    assert read_secrets(cluster) == secrets

    shutil.copytree(cluster.directory / "secrets", other_directory / "secrets", dirs_exist_ok=True)
    assert "The secrets are rotated" in run_seawall("secrets", "rotate", "--cluster", other_directory).stdout
    assert is_token_accepted(cluster, secrets)


def test_a_silent_node_stops_the_rotation_or_is_locked_out(cluster: LocalCluster) -> None:
    old_secrets = read_secrets(cluster)
    pause_process(pid := cluster.get_nodes()["filter-1"]["pid"])
    assert "--skip filter-1" in cluster.run("secrets", "rotate", expected_exit_code=1).stderr
    assert read_secrets(cluster) == old_secrets

    cluster.run("secrets", "rotate", "--skip", "filter-1")
    os.kill(pid, signal.SIGCONT)
    wait_until(lambda: cluster.get_nodes()["tracker-1"]["counters"]["peer_refusals"])
    os.kill(pid, signal.SIGKILL)
    cluster.wait_until_ready()


@pytest.mark.parametrize("was_skipped", [False, True])
def test_skip_replaces_an_unfinished_rotation_that_the_node_took_part_in(cluster: LocalCluster, was_skipped) -> None:
    cluster.run("secrets", "rotate", "--keep-previous", *["--skip", "filter-1"] * was_skipped)
    unfinished_secrets = read_secrets(cluster)
    cluster.run("secrets", "rotate", "--skip", "filter-1")
    assert is_token_accepted(cluster, unfinished_secrets) == was_skipped
    assert is_token_accepted(cluster, read_secrets(cluster))


def test_a_rotation_continues_after_a_node_in_its_directory_has_finished(cluster: LocalCluster) -> None:
    old_secrets = read_secrets(cluster)
    cluster.run("secrets", "rotate", "--keep-previous")
    new_secrets = read_secrets(cluster)
    last_step = json.loads(new_secrets["rotation.json"])
    del last_step["previous"]
    assert cluster.send_admin_request("tracker-1", "PUT", "/v1/secrets", last_step)[0] == 200
    cluster.run("secrets", "rotate")
    assert is_token_accepted(cluster, new_secrets) and not is_token_accepted(cluster, old_secrets)


def test_a_rotation_file_that_a_copy_leaves_behind_has_no_effect(cluster: LocalCluster) -> None:
    old_secrets = read_secrets(cluster)
    cluster.run("secrets", "rotate", "--keep-previous")
    new_secrets = read_secrets(cluster)
    cluster.run("secrets", "rotate")
    cluster.stop()
    (cluster.directory / "secrets/rotation.json").write_text(new_secrets["rotation.json"])
    cluster.start()
    assert is_token_accepted(cluster, new_secrets) and not is_token_accepted(cluster, old_secrets)


def test_a_misspelled_skip_changes_nothing(cluster: LocalCluster) -> None:
    secrets = read_secrets(cluster)
    assert "no such node" in cluster.run("secrets", "rotate", "--skip", "filter1", expected_exit_code=1).stderr
    assert read_secrets(cluster) == secrets


def test_a_node_refuses_a_step_that_would_cut_it_off(cluster: LocalCluster) -> None:
    secrets = read_secrets(cluster)
    credentials = dict.fromkeys(["cluster_key", "admin_token", "admin_certificate", "admin_private_key"], "ab" * 32)
    body = json.dumps({"format_version": 1, "current": credentials}).encode()
    assert send_request(cluster, "admin_address", "PUT", "/v1/secrets", secrets["admin.token"].strip(), body)[0] == 409
    assert read_secrets(cluster) == secrets and is_token_accepted(cluster, secrets)


@pytest.mark.parametrize("fingerprint", ["intact", "damaged", "missing"])
def test_a_changed_key_refuses_the_start_and_erases_nothing(cluster: LocalCluster, fingerprint: str) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    cluster.stop()
    for path in cluster.directory.glob("data/*/key-fingerprint"):
        if fingerprint == "missing":
            path.unlink()
        elif fingerprint == "damaged":
            path.write_text(path.read_text()[:-2] + "x\n")
    key_path = cluster.directory / "secrets/cluster.key"
    old_key = key_path.read_text()
    key_path.write_text("ab" * 32)
    for name in ("tracker-1", "tracker-2", "tracker-3"):
        result = run_until_exit(cluster, name)
        assert result.returncode == 1 and "seawall secrets rotate" in result.stderr
    key_path.write_text(old_key)
    cluster.start()
    network.require_session_everywhere(40000)


def test_another_user_on_a_loopback_admin_port_gets_no_token(create_cluster: Callable[..., LocalCluster]) -> None:
    """Only root can give a socket to another user. A socket of the test's own user does get the token."""
    cluster = create_cluster()
    host, port = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"][0]["admin_address"].split(":")
    token = read_secrets(cluster)["admin.token"].strip().encode()
    for user_id in {os.geteuid(), os.geteuid() or 65534}:
        with socket.create_server((host, int(port))) as listener:
            os.fchown(listener.fileno(), user_id, -1)
            with subprocess.Popen([SEAWALL, "status", "--cluster", cluster.directory]):
                assert select.select([listener], [], [], 30)[0]
                own_user_id = os.geteuid()
                os.seteuid(user_id)  # An accepted socket belongs to the caller.
                try:
                    connection = listener.accept()[0]
                finally:
                    os.seteuid(own_user_id)
                with connection:
                    request = connection.recv(65536)
        assert (token in request) == (user_id == os.geteuid())


def test_rotations_under_load_lose_no_packet(tmp_path: Path) -> None:
    """The scenario declares no fault, so the checker excuses nothing."""
    lab = start_lab(tmp_path, read_scenario("secret-rotation"))
    try:
        wait_for_timeline(lab)
        (directory,) = tmp_path.glob("seawall-lab-*/cluster")
        for _ in range(3):
            run_seawall("secrets", "rotate", "--cluster", directory)
        nodes = json.loads(run_seawall("status", "--json", "--cluster", directory).stdout)["nodes"]
    finally:
        report = finish_lab(tmp_path, lab)
    assert report["violations"] == {f"p{number}": 0 for number in range(1, 8)}
    assert all(node["counters"]["peer_refusals"] == 0 for node in nodes)
    assert all(node["counters"]["packets_challenged"] > 0 for node in nodes if node["role"] == "filter")
    assert all(node["counters"]["owner_link_errors"]["rejected"] == 0 for node in nodes if node["role"] == "tracker")

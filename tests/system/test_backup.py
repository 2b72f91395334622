"""The commands in docs/backup.md, also with symbolic links and optional secrets."""

import contextlib
import http.client
import re
import shutil
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, REPOSITORY, LocalCluster, run_seawall
from probe_network import Network
from test_earlier_files import export_sessions
from test_secrets import read_secrets


def run_documented_commands(heading: str, cluster: LocalCluster, working_directory: Path) -> None:
    """Runs the shell blocks of one section of docs/backup.md. The nodes start between two blocks."""
    section = (REPOSITORY / "docs/backup.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    environment = {"PATH": f"{BUILD_DIRECTORY}:/usr/bin:/bin", "SEAWALL_CLUSTER": str(cluster.directory)}
    for index, script in enumerate(re.findall(r"```sh\n(.*?)```", section, re.DOTALL)):
        if index == 1:
            cluster.start_supervisor()
        subprocess.run(["sh", "-uc", script], cwd=working_directory, env=environment, check=True, timeout=120)


def get_token_status(cluster: LocalCluster, token: str) -> int:
    """Returns the HTTP status of a request with `token`."""
    address = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"][0]["admin_address"]
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request("GET", "/v1/token", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status


def test_a_restore_revives_no_token_unless_it_is_told_to_keep_them(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "add-server", "198.51.100.20", "udp/27015", "--name", "cs-1", "--tenant", "acme")
    token = cluster.run("tokens", "create", "panel", "--tenant", "acme").stdout.strip()
    assert get_token_status(cluster, token) == 200
    run_documented_commands("Back up", cluster, tmp_path)
    cluster.run("tokens", "revoke", "panel")
    cluster.stop()
    backup_rules = tomllib.loads((tmp_path / "backup/rules.toml").read_text())
    rules_without_tokens = {key: value for key, value in backup_rules.items() if key != "token"}

    output = run_seawall("restore", tmp_path / "backup", tmp_path / "kept", "--keep-tokens").stdout
    assert "Named tokens kept: 1" in output
    assert tomllib.loads((tmp_path / "kept/rules.toml").read_text()) == backup_rules
    assert "Named tokens revoked: 1" in run_seawall("restore", tmp_path / "backup", tmp_path / "revoked").stdout

    run_documented_commands("Restore", cluster, tmp_path)
    assert get_token_status(cluster, token) == 401
    assert tomllib.loads(cluster.run("rules", "show").stdout) == rules_without_tokens
    new_token = cluster.run("tokens", "create", "panel", "--tenant", "acme").stdout.strip()
    assert get_token_status(cluster, new_token) == 200


def test_a_backup_restores_secrets_behind_a_symbolic_link(cluster: LocalCluster, tmp_path: Path) -> None:
    secrets_directory = cluster.directory / "secrets"
    secrets_directory.symlink_to(secrets_directory.rename(tmp_path / "volume"))
    old_secrets = read_secrets(cluster)
    run_documented_commands("Back up", cluster, tmp_path)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    (secrets_directory / "cluster.key").unlink()
    assert (tmp_path / "backup/secrets/cluster.key").exists()

    run_documented_commands("Restore", cluster, tmp_path)
    assert read_secrets(cluster) == old_secrets


@pytest.mark.parametrize("has_new_hash_keys", [False, True])
def test_a_backup_restores_a_cluster_that_lost_every_disk(cluster: LocalCluster, tmp_path, has_new_hash_keys) -> None:
    network = Network(cluster)
    network.establish_session(40000)
    cluster.run("rules", "add-server", "198.51.100.20", "udp/27015")
    old_rules, old_sessions = tomllib.loads(cluster.run("rules", "show").stdout), export_sessions(cluster)
    old_secrets = read_secrets(cluster)
    run_documented_commands("Back up", cluster, tmp_path)
    cluster.stop()
    shutil.rmtree(cluster.directory)

    if has_new_hash_keys:
        run_documented_commands("Replace the hash keys", cluster, tmp_path)
    run_documented_commands("Restore", cluster, tmp_path)
    assert (read_secrets(cluster) != old_secrets) == has_new_hash_keys
    assert tomllib.loads(cluster.run("rules", "show").stdout) == old_rules
    assert export_sessions(cluster) == old_sessions
    network.require_session_everywhere(40000)


def test_a_failed_backup_keeps_the_previous_one(create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    (tmp_path / "backup").mkdir()
    (tmp_path / "backup/rules.toml").write_text("version = 7")
    with pytest.raises(subprocess.CalledProcessError):
        run_documented_commands("Back up", create_cluster(), tmp_path)
    assert (tmp_path / "backup/rules.toml").read_text() == "version = 7"


def test_a_backup_updates_the_target_of_a_symbolic_link(cluster: LocalCluster, tmp_path: Path) -> None:
    run_documented_commands("Back up", cluster, tmp_path)
    cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
    run_documented_commands("Back up", cluster, tmp_path)
    assert "198.51.100.200" in (tmp_path / "backup/rules.toml").read_text()

    target_directory = (tmp_path / "backup").rename(tmp_path / "target")
    (tmp_path / "backup").symlink_to(target_directory)
    cluster.run("rules", "add-server", "198.51.100.201", "udp/1")
    run_documented_commands("Back up", cluster, tmp_path)
    assert "198.51.100.201" in (target_directory / "rules.toml").read_text()


def test_new_hash_keys_keep_the_webhook_url_in_the_backup(cluster: LocalCluster, tmp_path: Path) -> None:
    (cluster.directory / "secrets/webhook.url").touch(mode=0o600)
    run_documented_commands("Back up", cluster, tmp_path)
    assert (tmp_path / "backup/secrets/webhook.url").exists()

    run_documented_commands("Replace the hash keys", cluster, tmp_path)
    assert (tmp_path / "backup/secrets/webhook.url").exists()


def test_a_backup_fails_if_the_target_of_its_symbolic_link_is_missing(cluster: LocalCluster, tmp_path: Path) -> None:
    mount_point = tmp_path / "unmounted volume"
    mount_point.mkdir()
    (tmp_path / "backup").symlink_to(mount_point / "backup")
    with pytest.raises(subprocess.CalledProcessError):
        run_documented_commands("Back up", cluster, tmp_path)
    assert not list(mount_point.iterdir())

    (mount_point / "backup").mkdir()
    run_documented_commands("Back up", cluster, tmp_path)
    assert (mount_point / "backup/sessions.csv").exists()

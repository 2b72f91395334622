"""The commands in docs/backup.md, with symbolic links and optional secrets."""

import subprocess
from pathlib import Path

import pytest
from local_cluster import LocalCluster
from test_secrets import run_documented_commands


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

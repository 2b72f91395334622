"""Known issues of the commands in docs/backup.md. Each test checks the case without its trigger first."""

from pathlib import Path

import pytest
from local_cluster import LocalCluster
from test_known_operator_issues import expect_failure
from test_secrets import run_documented_commands


def test_a_backup_updates_the_target_of_a_symbolic_link(
    cluster: LocalCluster, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    run_documented_commands("Back up", cluster, tmp_path)
    cluster.run("rules", "add-server", "198.51.100.200", "udp/1")
    run_documented_commands("Back up", cluster, tmp_path)
    assert "198.51.100.200" in (tmp_path / "backup/rules.toml").read_text()

    target_directory = (tmp_path / "backup").rename(tmp_path / "target")
    (tmp_path / "backup").symlink_to(target_directory)
    cluster.run("rules", "add-server", "198.51.100.201", "udp/1")
    run_documented_commands("Back up", cluster, tmp_path)
    expect_failure(request, "mv renames the link instead of its target")
    assert "198.51.100.201" in (target_directory / "rules.toml").read_text()


def test_new_hash_keys_keep_the_webhook_url_in_the_backup(
    cluster: LocalCluster, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    (cluster.directory / "secrets/webhook.url").touch(mode=0o600)
    run_documented_commands("Back up", cluster, tmp_path)
    assert (tmp_path / "backup/secrets/webhook.url").exists()

    run_documented_commands("Replace the hash keys", cluster, tmp_path)
    expect_failure(request, "the commands remove all of backup/secrets")
    assert (tmp_path / "backup/secrets/webhook.url").exists()

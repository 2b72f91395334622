"""A version number that a restore reused without `cluster recover`; journal/bugs/epochs-3-*.md describes the bug."""

import shutil
from pathlib import Path

import pytest
from local_cluster import LocalCluster, wait_until
from test_lost_change_log import change_rules, write_rules

OLD_SERVER, BACKUP_SERVER, PUSHED_SERVER = "198.51.100.10", "198.51.100.20", "198.51.100.30"
RETURNING_NODE = "tracker-1"


def test_an_old_disk_serves_no_other_content_after_an_unforced_restore(
    cluster: LocalCluster, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    def get_version_2(name: str) -> str:
        status, body = cluster.send_admin_request(name, "GET", "/v1/rules?version=2")
        assert status in (200, 404)
        return body

    change_rules(cluster, "add-server", OLD_SERVER, "udp/1")
    cluster.stop()
    data_directory = cluster.directory / "data"
    old_data_directory = data_directory.rename(tmp_path / "old-data")
    write_rules(cluster, 2, [BACKUP_SERVER]).rename(cluster.directory / "rules.toml")
    cluster.start()
    change_rules(cluster, "push", write_rules(cluster, 3, [BACKUP_SERVER, PUSHED_SERVER]))
    cluster.stop()
    cluster.start()  # Raises the epoch above that of the old disk, so that the restored site's rules stay active.
    cluster.stop()
    shutil.rmtree(data_directory / RETURNING_NODE)
    (old_data_directory / RETURNING_NODE).rename(data_directory / RETURNING_NODE)
    cluster.start()
    assert PUSHED_SERVER in cluster.run("rules", "show").stdout
    wait_until(lambda: BACKUP_SERVER in get_version_2("tracker-2"))

    content = get_version_2(RETURNING_NODE)
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="the restore has no mark"))
    assert OLD_SERVER not in content

"""This build opens the files that commits a0f182e, 1fad856, 6a3d1eb and f719d86 wrote. Never regenerate them.

Each fixture is the directory of a stopped loopback cluster. Of its secrets it has only the key, on which the images'
digests depend. It began with two trackers and filter-1. The operator added filter-2, pushed rule set 2, added a server,
imported sessions, bypassed filter-2, and started an upgrade whose restart command failed.
tests/unit/storage/earlier_history_test.cpp reads its history, which a running tracker would delete for its age.
That of 6a3d1eb also has a server's mode, a shared address, an attack, a rotated key and the marker of a crash. It lacks
admission/hints, which is valid for 10 s. Only the program's path in run/upgrade.json and the boot id were edited.
That of f719d86 has the same, and a rule set of format 3 and the filters' `last-insert`.
"""

import json
import re
import shutil
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from local_cluster import REPOSITORY, LocalCluster, wait_until
from probe_network import Network

FIXTURES = [REPOSITORY / f"tests/fixtures/commit-{commit}" for commit in ("a0f182e", "1fad856", "6a3d1eb", "f719d86")]
RELEASED_FIXTURE = FIXTURES[1]
NEXT_HOP = ("127.0.0.1", 9401)


@pytest.fixture(params=FIXTURES, ids=lambda path: path.name)
def fixture_directory(request: pytest.FixtureRequest) -> Path:
    return Path(request.param)


@pytest.fixture
def earlier_cluster(create_cluster: Callable[..., LocalCluster], fixture_directory: Path) -> LocalCluster:
    cluster = create_cluster()
    shutil.copytree(fixture_directory / "site", cluster.directory, dirs_exist_ok=True, copy_function=shutil.copyfile)
    cluster.next_hop = NEXT_HOP
    return cluster


def select_keys(actual: Any, expected: Any) -> Any:
    """Returns `actual` without the keys that later builds have added to the tables of `expected`."""
    if isinstance(expected, dict):
        return {key: select_keys(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_keys(*items) for items in zip(actual, expected, strict=True)]
    return actual


def sort_sessions(text: str) -> list[str]:
    text = re.sub(r"exported \S+ in ", "", text)
    return sorted(line for line in text.splitlines() if line not in ("# start of sessions", "# end of sessions"))


def export_sessions(cluster: LocalCluster) -> list[str]:
    return sort_sessions(cluster.run("sessions", "export").stdout)


def read_earlier_sessions(fixture_directory: Path) -> list[str]:
    return sort_sessions((fixture_directory / "sessions.csv").read_text())


def test_images_restore_every_session(earlier_cluster: LocalCluster, fixture_directory: Path) -> None:
    earlier_cluster.start()
    assert export_sessions(earlier_cluster) == read_earlier_sessions(fixture_directory)
    network, node = Network(earlier_cluster), earlier_cluster.get_nodes()["filter-1"]
    assert network.is_forwarded(node, 40000)
    assert not network.is_forwarded(node, 40001)


def test_stored_rules_keep_their_content_and_history(earlier_cluster: LocalCluster, fixture_directory: Path) -> None:
    earlier_cluster.start()
    expected = tomllib.loads((fixture_directory / "shown-rules.toml").read_text())
    shown = earlier_cluster.run("rules", "show").stdout.replace("# weak_", "weak_")  # Derived limits are comments.
    assert select_keys(tomllib.loads(shown), expected) == expected
    earlier_cluster.run("rules", "check", fixture_directory / "shown-rules.toml")
    # The first fixture has no rules.toml, and a weak quota that the parser has lowered since.
    if fixture_directory != FIXTURES[0]:
        assert earlier_cluster.run_json("rules", "diff", fixture_directory / "shown-rules.toml")["changes"] == []
        earlier_cluster.run("rules", "check", fixture_directory / "site/rules.toml")

    versions = earlier_cluster.run_json("rules", "history")["versions"]
    assert [(item["version"], item["author"]) for item in versions] == [
        (3, "operator"),
        (2, "operator"),
        (1, "rules.toml"),
    ]
    earlier_cluster.run("rules", "rollback", 2)
    names = [server["name"] for server in tomllib.loads(earlier_cluster.run("rules", "show").stdout)["server"]]
    # Only a change log records that eu-2 is an edit, which a rollback keeps.
    assert names == (["eu-1", "eu-2"] if "edited" in expected else ["eu-1"])


def test_roster_keeps_the_added_node(earlier_cluster: LocalCluster) -> None:
    config_path = earlier_cluster.directory / "cluster.toml"
    config_path.write_text(config_path.read_text().rpartition("[[node]]")[0])
    assert "filter-2" not in config_path.read_text()
    earlier_cluster.start_supervisor()
    wait_until(lambda: earlier_cluster.run("cluster", "list", expected_exit_code=None).returncode == 0)
    names = [node["name"] for node in earlier_cluster.run_json("cluster", "list")["nodes"]]
    assert names == ["tracker-1", "tracker-2", "filter-1", "filter-2"]


def test_bypass_and_the_unfinished_upgrade_continue(earlier_cluster: LocalCluster) -> None:
    earlier_cluster.start()
    assert Network(earlier_cluster).is_forwarded(earlier_cluster.get_nodes()["filter-2"], 40001)
    error = earlier_cluster.run("upgrade", "--resume", "--force", expected_exit_code=1).stderr
    assert "the restart command for filter-1" in error


def test_session_file_is_imported(cluster: LocalCluster, fixture_directory: Path) -> None:
    cluster.run("sessions", "import", fixture_directory / "sessions.csv")
    assert export_sessions(cluster) == read_earlier_sessions(fixture_directory)


@pytest.mark.parametrize("fixture_directory", FIXTURES[2:], ids=lambda path: path.name)
def test_attacks_and_markers_are_read(earlier_cluster: LocalCluster, fixture_directory: Path) -> None:
    earlier_cluster.start()
    expected = json.loads((fixture_directory / "attacks.json").read_text())["attacks"]
    assert len(expected) == 1
    assert select_keys(earlier_cluster.run_json("attacks")["attacks"], expected) == expected
    assert earlier_cluster.get_nodes()["filter-1"]["counters"]["consecutive_crashes"] == 1
    for name, log in earlier_cluster.read_logs().items():
        assert f"data/{name}/" not in log, "a file was refused or ignored"

"""An empty value of a command-line option is a value."""

from pathlib import Path

from local_cluster import LocalCluster
from test_rules import get_active_rules


def test_an_empty_name_removes_the_name_of_a_server(cluster: LocalCluster) -> None:
    arguments = ("rules", "add-server", "198.51.100.66", "udp/2")
    cluster.run(*arguments, "--name", "first-customer")
    assert "first-customer" in cluster.run("rules", "show").stdout

    cluster.run(*arguments, "--replace", "--name", "")
    assert "first-customer" not in cluster.run("rules", "show").stdout


def test_an_empty_value_after_an_equals_sign_does_not_consume_dry_run(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "add-server", "198.51.100.66", "udp/2")
    expected_rules = cluster.run("rules", "show").stdout
    inventory = tmp_path / "inventory.csv"
    inventory.write_text("address,services\n198.51.100.77,udp/1\n")
    arguments = ("rules", "import", inventory, "--remove-others")
    cluster.run(*arguments, "--author", "", "--dry-run")
    assert cluster.run("rules", "show").stdout == expected_rules
    cluster.run(*arguments, "--author=", "--dry-run", expected_exit_code=None)
    active_rules = cluster.run("rules", "show").stdout

    assert active_rules == expected_rules


def test_an_import_with_an_empty_rules_path_changes_no_active_rules(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run("rules", "add-server", "198.51.100.66", "udp/2")
    expected_rules = get_active_rules(cluster)
    inventory = tmp_path / "inventory.csv"
    inventory.write_text("address,services\n198.51.100.77,udp/1\n")
    cluster.run("rules", "import", inventory, "--remove-others", "--rules", "", expected_exit_code=None)
    active_rules = get_active_rules(cluster)

    assert active_rules == expected_rules

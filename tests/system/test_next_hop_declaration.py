"""How `init`, `status` and `upgrade` treat the next_hop of a [[router]] table."""

import os
import signal
import tomllib

import pytest
from local_cluster import run_seawall, wait_until


@pytest.mark.parametrize(
    ("arguments", "expected_next_hops"),
    [
        ("--next-hop 127.0.0.1:4790", [None]),
        ("--next-hop 127.0.0.1:4790 --router 127.0.0.2", ["127.0.0.1:4790", "127.0.0.2:4790"]),
        ("--next-hop 127.0.0.1:4790 --router 127.0.0.2=127.0.0.1:4790", [None, "127.0.0.1:4790"]),
        ("--next-hop 127.0.0.3:4790 --router 127.0.0.2", [None, None]),  # A floating address.
    ],
)
def test_init_declares_the_next_hops_of_several_routers(tmp_path, arguments, expected_next_hops):
    run_seawall("init", tmp_path, "--protect=198.51.100.0/24", "--router=127.0.0.1", *arguments.split())
    routers = tomllib.loads((tmp_path / "cluster.toml").read_text())["router"]
    assert [router.get("next_hop") for router in routers] == expected_next_hops


@pytest.mark.parametrize(
    ("router", "expected_message"),
    [
        ("127.0.0.2=[::1]:4790", "cannot reach next_hop [::1]:4790"),
        ("127.0.0.1:3785=127.0.0.2:4790", "address 127.0.0.1 differ in next_hop"),
    ],
)
def test_an_unusable_next_hop_is_refused(tmp_path, router, expected_message):
    arguments = ("init", tmp_path, "--protect=198.51.100.0/24", "--router=127.0.0.1", f"--router={router}")
    assert expected_message in run_seawall(*arguments, expected_exit_code=1).stderr


def test_upgrade_and_status_ask_for_a_missing_next_hop(cluster):
    def restart_filter_and_read_status() -> str:
        pid = cluster.get_nodes()["filter-1"]["pid"]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: cluster.get_nodes()["filter-1"]["pid"] not in (None, pid))
        cluster.wait_until_ready()
        return cluster.run("status").stdout

    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text() + '[[router]]\naddress = "127.0.0.9"\nbfd_address = "127.0.0.9:13784"\n')
    pids = [node["pid"] for node in cluster.get_nodes().values()]
    line = f'#since-0.2.0 next_hop = "127.0.0.9:{cluster.next_hop[1]}"\n'
    assert line in cluster.run("upgrade", expected_exit_code=1).stderr
    assert [node["pid"] for node in cluster.get_nodes().values()] == pids
    assert "of filter-1 lack next_hop" in restart_filter_and_read_status()
    path.write_text(path.read_text() + line)
    assert "lack next_hop" not in restart_filter_and_read_status()

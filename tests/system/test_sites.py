"""The operator's commands with several sites, as docs/sites.md gives them."""

import re
import tomllib

from local_cluster import REPOSITORY, run_seawall, wait_until


def test_init_gives_each_site_a_voter_and_each_router_its_own_packets(tmp_path):
    manual = (REPOSITORY / "docs/sites.md").read_text()
    hosts = re.findall(r"^\S+@\S+ +(?:tracker|filter) .*\n", manual, re.MULTILINE)
    (tmp_path / "hosts.txt").write_text("".join([hosts[0], "tracker-9@East tracker 192.0.2.19\n", *hosts[1:]]))
    run_seawall(
        *("init", tmp_path / "site", "--hosts", tmp_path / "hosts.txt", "--protect=2001:db8:5ea::/48"),
        *("--next-hop=192.0.2.1:4789", "--router=192.0.2.1@east", "--router=198.51.100.1@west"),
    )
    config = tomllib.loads((tmp_path / "site/cluster.toml").read_text())
    assert [node["site"] for node in config["node"] if node.get("voter")] == ["east", "west", "cloud"]
    assert [(router["site"], router["next_hop"]) for router in config["router"]] == [
        ("east", "192.0.2.1:4789"),
        ("west", "198.51.100.1:4789"),
    ]


def test_a_running_cluster_is_extended_by_a_site(create_cluster):
    cluster = create_cluster("--trackers", 4, "--filters", 3)
    path = cluster.directory / "cluster.toml"
    head, *tables = re.split(r"(?=\[\[node\]\])", path.read_text())
    west_tables = [table for table in tables if re.search("tracker-4|filter-3", table)]
    path.write_text(head + "".join(table for table in tables if table not in west_tables))
    cluster.start()

    def add_site_key(text: str, site: str) -> str:
        return re.sub(r"(\[\[(node|router)\]\]\n)", rf'\1site = "{site}"\n', text)

    path.write_text(add_site_key(path.read_text(), "east"))
    cluster.run("upgrade", "--settle", 0)
    wait_until(lambda: "differs" not in cluster.run("cluster", "list").stdout)
    router = (
        f'[[router]]\naddress = "127.0.0.9"\nbfd_address = "127.0.0.9:{cluster.base_port}"\n'
        f'next_hop = "127.0.0.9:{cluster.next_hop[1]}"\n'
    )
    path.write_text(path.read_text() + add_site_key(router + "".join(west_tables), "west"))
    for name in ("tracker-4", "filter-3"):
        cluster.run("cluster", "add", name)
    cluster.wait_until_ready()

    wait_until(lambda: cluster.get_nodes()["filter-3"]["upstream"] == "tracker-4")
    wait_until(lambda: cluster.get_nodes()["filter-3"]["site_round_trip_seconds"]["east"])
    status = cluster.run("status").stdout
    assert re.search(r"^filter-3 .* west\b", status, re.MULTILINE)
    assert "a failure of site east would stop all new sessions: it has 3 of 3 voters" in status
    assert "site west would have no " in cluster.run("upgrade", expected_exit_code=1).stderr
    assert "--site" in cluster.run("cluster", "add", "filter-4", "--role=filter", expected_exit_code=1).stderr
    cluster.run("cluster", "add", "filter-4", "--role=filter", "--site=west")
    cluster.wait_until_ready()
    assert cluster.get_nodes()["filter-4"]["site"] == "west"

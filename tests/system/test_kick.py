"""`seawall sessions kick` cuts off one player of several behind an address, and `seawall trace` says so."""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, wait_until
from probe_network import CLIENT, SERVER, SERVER_PORT, Network

CLIENT_PORTS = (40000, 40001, 40002)


def test_kick_drops_one_session_and_trace_names_its_rule(cluster: LocalCluster) -> None:
    network, node = Network(cluster), cluster.get_nodes()["filter-1"]
    for port in CLIENT_PORTS:
        network.establish_session(port)
    wait_until(lambda: all(network.is_forwarded(node, port) for port in CLIENT_PORTS))
    for client in (CLIENT, f"{CLIENT}:0", f"{CLIENT}:65536"):
        assert "port" in cluster.run("sessions", "kick", client, expected_exit_code=1).stderr.lower()

    cluster.run("sessions", "kick", f"{CLIENT}:40001", "--server", SERVER)
    wait_until(lambda: not network.is_forwarded(node, 40001))
    assert network.is_forwarded(node, 40000) and network.is_forwarded(node, 40002)
    (block,) = cluster.run_json("rules", "blocks")["blocks"]
    assert block["source_port"] == ["40001"]

    def trace_client() -> str:
        with ThreadPoolExecutor() as executor:
            trace = executor.submit(cluster.run, "trace", "--client", CLIENT, "--duration", "1s")
            while not trace.done():
                network.is_forwarded(node, 40001)
        return trace.result().stdout if f"{SERVER}:{SERVER_PORT}" in trace.result().stdout else ""

    assert f"drop block_rule (rule {block['name']}): a block rule matches" in wait_until(trace_client)
    cluster.run("rules", "unblock", CLIENT)
    wait_until(lambda: network.is_forwarded(node, 40001))

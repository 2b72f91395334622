"""The history of a session whose last packet reached only a crashing filter, just after a timeout was shortened."""

import json
import os
import signal
import time
from collections.abc import Callable
from datetime import datetime

from local_cluster import LocalCluster, pause_process, wait_until
from probe_network import Network

RULES = 'version = {}\n[timeouts]\ntcp = "{}s"\n[[protected]]\nprefix = "198.51.100.0/24"\nservices = ["tcp/*"]\n'
CLIENT_PORT = 5000


def test_range_contains_an_unreported_packet_after_a_timeout_decrease(
    create_cluster: Callable[..., LocalCluster],
) -> None:
    cluster = create_cluster("--filters", 2)
    path = cluster.directory / "rules.toml"
    path.write_text(RULES.format(1, 12))
    cluster.start()

    def get_status() -> dict:
        return json.loads(cluster.send_admin_request("filter-1", "GET", "/v1/status")[1])

    network = Network(cluster)
    network.establish_session(CLIENT_PORT)
    nodes = cluster.get_nodes()
    path.write_text(RULES.format(2, 3))
    cluster.run("rules", "push", path, "--confirm")
    # `active_until` is at most 26 ticks ahead, and the old timeout applies for 54 ticks after the push.
    wait_until(lambda: get_status()["tick"] > nodes["filter-1"]["tick"] + 27)
    backup_pids = [node["pid"] for node in nodes.values() if node["is_voter"] and not node["is_primary"]]
    try:
        for pid in backup_pids:
            pause_process(pid)
        wait_until(lambda: get_status()["lag_seconds"] > 3)
        packet_time = time.time()
        assert network.is_forwarded(nodes["filter-1"], CLIENT_PORT)
        os.kill(nodes["filter-1"]["pid"], signal.SIGKILL)
    finally:
        for pid in backup_pids:
            os.kill(pid, signal.SIGCONT)
    cluster.wait_until_ready()
    (session,) = wait_until(lambda: [row for row in cluster.run_json("sessions", "history")["sessions"] if row["end"]])
    assert datetime.fromisoformat(session["last_activity_max"]).timestamp() - packet_time > -1

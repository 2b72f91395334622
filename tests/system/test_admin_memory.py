"""Concurrent valid requests to one node of a site with 45,000 servers."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SERVERS = [
    {"address": f"198.18.{index >> 8}.{index & 255}", "name": f"s{index}", "services": ["udp/9", "tcp/22"]}
    for index in range(45_000)
]
WORKING_MEMORY_MEBIBYTES = 384


def read_mebibytes(pid: int, field: str) -> int:
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def test_large_requests_share_one_memory_budget(create_cluster) -> None:
    cluster = create_cluster("--filters", 1, "--protect", "198.18.0.0/16").start()
    assert cluster.send_admin_request("filter-1", "POST", "/v1/rules/servers", {"add": SERVERS})[0] == 200
    pid = cluster.get_nodes()["filter-1"]["pid"]
    requests = [("GET", "/v1/rules/servers")] * 16 + [("GET", "/v1/rules")] * 8
    requests += [("POST", "/v1/rules/servers?dry_run=1", {"remove": ["s1"]})] * 8
    Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets VmHWM.
    initial_mebibytes = read_mebibytes(pid, "VmRSS")
    with ThreadPoolExecutor(len(requests)) as executor:
        replies = list(executor.map(lambda request: cluster.send_admin_request("filter-1", *request), requests))
    assert {status for status, _ in replies} == {200}
    assert replies[0][1].count('"address"') == len(SERVERS)
    assert read_mebibytes(pid, "VmHWM") - initial_mebibytes < WORKING_MEMORY_MEBIBYTES

"""A hosting panel and an attacker for test_operator_tasks.py. Usage: operator_peers.py FUNCTION ARGUMENT...

No program runs for over 2 minutes.
"""

import http.client
import itertools
import json
import os
import random
import signal
import socket
import ssl
import sys
import time
from pathlib import Path

from packets import build_udp

EDITS_PER_SECOND = 10
FLOOD_PACKETS_PER_SECOND = 8000
FLOOD_PACKET_SIZE = 200


def run_panel(secrets_directory: str, *admin_addresses: str) -> None:
    """Adds servers through each node in turn, and prints the name of each that is acknowledged. Exits on a failure."""
    secrets = Path(secrets_directory)
    tls = ssl.create_default_context(cafile=secrets / "admin-certificate.pem")
    tls.check_hostname = False
    headers = {"Authorization": f"Bearer {(secrets / 'admin.token').read_text().strip()}"}
    start_time = time.monotonic()
    for index, admin_address in enumerate(itertools.cycle(admin_addresses)):
        server = {
            "address": f"100.64.{200 + index // 256}.{index % 256}",
            "name": f"panel-{index}",
            "services": ["udp/1"],
        }
        connection = http.client.HTTPSConnection(admin_address, context=tls, timeout=20)
        connection.request("POST", "/v1/rules/servers", json.dumps({"add": [server]}), headers)
        response = connection.getresponse()
        assert response.status == 200, response.read()
        print(server["name"], flush=True)
        time.sleep(max(0.0, start_time + index / EDITS_PER_SECOND - time.monotonic()))


def send_flood(source: str, destination: str, port: str) -> None:
    """Prints the time of its first packet."""
    sender = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW)
    os.nice(-15)  # The nodes raise their priority; below theirs, the flood falls behind its rate and then catches up.
    print(start_time := time.monotonic(), flush=True)
    for index in itertools.count():
        packet = build_udp(
            source, random.randrange(32768, 65536), destination, int(port), bytes(FLOOD_PACKET_SIZE - 28)
        )
        sender.sendto(packet, (destination, 0))
        if index % 16 == 0:
            time.sleep(max(0.0, start_time + index / FLOOD_PACKETS_PER_SECOND - time.monotonic()))


if __name__ == "__main__":
    signal.alarm(120)
    {function.__name__: function for function in (run_panel, send_flood)}[sys.argv[1]](*sys.argv[2:])

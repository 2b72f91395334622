"""Sessions from the mirror, and the `sessions` commands, on a running cluster.

test --- VXLAN mirror ---> tracker-1 (inbound), tracker-2 (outbound) --- summaries ---> owner ---> log
"""

import contextlib
import http.server
import ipaddress
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from local_cluster import SEAWALL, LocalCluster, pause_process, run_seawall, wait_until
from probe_network import ENCAPSULATION

SERVER = ("198.51.100.7", 27015)
HEADER = "protocol,client,client_port,server,server_port,proof,timeout_class\n"

Endpoint = tuple[str, int]


def build_datagram(source: Endpoint, destination: Endpoint, payload: bytes) -> bytes:
    udp = struct.pack("!4H", source[1], destination[1], 8 + len(payload), 0) + payload
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    ip = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(udp), 0, 64, 17, 0) + addresses
    return ENCAPSULATION + ip + udp


def mirror_flows(
    cluster: LocalCluster, clients: list[Endpoint], payloads: list[bytes], router: str = "127.0.0.1"
) -> None:
    """Mirrors the server's answer to tracker-2, then each of the client's `payloads` to tracker-1."""
    nodes = cluster.get_nodes()
    first, second = (("127.0.0.1", int(nodes[f"tracker-{n}"]["packet_address"].split(":")[1])) for n in (1, 2))
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((router, 0))
        for client in clients:
            sender.sendto(build_datagram(SERVER, client, b"answer"), second)
            for payload in payloads:
                sender.sendto(build_datagram(client, SERVER, payload), first)


def list_clients(cluster: LocalCluster, *arguments: object) -> set[str]:
    return {session["client"] for session in cluster.run_json("sessions", "list", *arguments)["sessions"]}


def test_only_exchanges_from_a_listed_router_become_sessions(cluster: LocalCluster) -> None:
    mirror_flows(cluster, [("192.0.2.2", port) for port in range(1000, 1020)], [b"spoofed", b"spoofed"])
    mirror_flows(cluster, [("192.0.2.3", 1000)], [b"first", b"second"], router="127.0.0.9")
    mirror_flows(cluster, [("192.0.2.1", port) for port in range(1000, 1030)], [b"first", b"second"])
    wait_until(lambda: len(list_clients(cluster, "--client", "192.0.2.1")) == 30)
    assert list_clients(cluster) == {f"192.0.2.1:{port}" for port in range(1000, 1030)}
    assert list_clients(cluster, "--client", "192.0.2.1:1005", "--server", "198.51.100.0/24") == {"192.0.2.1:1005"}
    assert list_clients(cluster, "--protocol", "tcp") == set()
    assert "5 of 30 sessions shown" in cluster.run("sessions", "list", "--limit", 5).stdout
    assert "192.0.2.300" in cluster.run("sessions", "list", "--client", "192.0.2.300", expected_exit_code=2).stderr


def test_export_returns_what_import_established(cluster: LocalCluster, tmp_path: Path) -> None:
    first_client = ipaddress.ip_address("10.0.0.1")
    rows = [f"udp,{first_client + index},50000,198.51.100.7,27015,weak,udp\n" for index in range(40_000)]
    rows.append("tcp,2001:db8::1,40000,2001:db8:5ea::7,22,strong,long\n")
    source = tmp_path / "source.csv"

    source.write_text(HEADER + "".join(rows) + "udp,10.9.9.9,70000,198.51.100.7,27015,weak,udp\n")
    assert "source.csv:40003" in cluster.run("sessions", "import", source, expected_exit_code=1).stderr
    assert list_clients(cluster) == set()

    source.write_text(HEADER + "".join(rows))
    for _ in range(2):
        assert cluster.run_json("sessions", "import", source)["established_count"] == len(rows)
    wait_until(lambda: all(node["session_count"] == len(rows) for node in cluster.get_nodes().values()))
    cluster.run("sessions", "export", tmp_path / "exported.csv")
    assert sorted((tmp_path / "exported.csv").read_text().splitlines(keepends=True)[3:-1]) == sorted(rows)
    assert cluster.run_json("sessions", "import", tmp_path / "exported.csv")["established_count"] == len(rows)
    source.write_text("".join((tmp_path / "exported.csv").read_text().splitlines(keepends=True)[:100]))
    assert "truncated after line 100" in cluster.run("sessions", "import", source, expected_exit_code=1).stderr
    assert (tmp_path / "exported.csv").stat().st_mode & 0o777 == 0o600
    (tmp_path / "link.csv").symlink_to("exported.csv")
    cluster.run("sessions", "export", tmp_path / "link.csv", "--protocol", "tcp")
    texts = (tmp_path / "exported.csv").read_text(), cluster.run("sessions", "export", "--protocol", "tcp").stdout
    saved, printed = (re.sub(r"exported \S+ in ", "", text, count=1) for text in texts)  # Only the times may differ.
    assert saved == printed
    assert "No space left" in cluster.run("sessions", "export", "/dev/full", expected_exit_code=1).stderr

    source.write_text(HEADER + "udp,10.0.0.1,50000,203.0.113.1,27015,weak,udp\n")
    assert "not protected" in cluster.run("sessions", "import", source, expected_exit_code=1).stderr


def test_import_restarts_the_timeout_of_a_session(create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    cluster = create_cluster("--filters", 1)
    rules = 'version = 1\ntimeouts.udp = "4s"\nprotected = [{ prefix = "198.51.100.0/24", services = "udp/*" }]\n'
    (cluster.directory / "rules.toml").write_text(rules)
    cluster.start()
    source = tmp_path / "source.csv"
    source.write_text(HEADER + "udp,192.0.2.1,50000,198.51.100.7,27015,strong,udp\n")
    deadline = time.monotonic() + 12  # Beyond twice the timeout plus 2 s, by which an idle session has expired.
    while time.monotonic() < deadline:
        cluster.run("sessions", "import", source)
        time.sleep(0.5)
    assert [session["state"] for session in cluster.run_json("sessions", "history")["sessions"]] == ["live"]


def test_history_explains_an_expiry_after_a_restart_of_the_site(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 2)
    rules = 'version = 1\ntimeouts.udp = "2s"\nprotected = [{ prefix = "198.51.100.0/24", services = "udp/*" }]\n'
    (cluster.directory / "rules.toml").write_text(rules)
    cluster.start()

    def get_history(*arguments: object) -> Any:
        return cluster.run_json("sessions", "history", "--client", "192.0.2.1", *arguments)

    sent_time = datetime.now().timestamp()
    mirror_flows(cluster, [("192.0.2.1", 1000), ("192.0.2.2", 1000)], [b"first", b"second"])
    wait_until(lambda: get_history()["sessions"])
    os.kill(cluster.get_nodes()["filter-2"]["pid"], signal.SIGKILL)
    wait_until(lambda: get_history()["sessions"][0]["end"], timeout_seconds=90)
    cluster.stop()
    cluster.start()

    history = get_history("--at", datetime.now().strftime("%H:%M"))
    (session,) = history["sessions"]
    assert (session["client"], session["proof"], session["state"]) == ("192.0.2.1:1000", "weak", "expired")
    start, last_activity, end = (
        datetime.fromisoformat(session[name]).timestamp() for name in ("start", "last_activity_max", "end")
    )
    assert sent_time - 0.2 <= start <= last_activity <= end
    assert end >= sent_time + 2
    assert any(event["kind"] == "member_lost" and "filter-2" in event["description"] for event in history["events"])
    assert "expired" in cluster.run("sessions", "history", "--since", "10m").stdout
    assert get_history("--until", "1h")["sessions"] == []


def test_history_omits_a_later_session_whose_start_one_tracker_missed(cluster: LocalCluster) -> None:
    mirror_flows(cluster, [("192.0.2.1", 1000)], [b"first", b"second"])
    wait_until(lambda: all(node["session_count"] == 1 for node in cluster.get_nodes().values()))
    cluster.stop()
    shutil.rmtree(cluster.directory / "data/tracker-3/history")
    cluster.start()
    assert cluster.run_json("sessions", "history", "--until", "1h")["sessions"] == []
    (session,) = cluster.run_json("sessions", "history", "--until", "0s")["sessions"]
    assert session["state"] == "live" and session["start"] is not None


def test_history_lists_a_session_once_after_a_running_tracker_reloads(
    create_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = create_cluster("--filters", 2, "--max-sessions", 500_000).start()
    player, others = tmp_path / "player.csv", tmp_path / "others.csv"
    rows = (f"tcp,12.0.0.{index % 256},{1024 + index // 256},198.51.100.7,22,strong,tcp\n" for index in range(350_000))
    others.write_text(HEADER + "".join(rows))  # More than the log that a donor retains.

    tracker = cluster.get_nodes()["tracker-3"]
    pause_process(tracker["pid"])
    try:
        cluster.run("sessions", "import", others)
        for value in ("weak,udp", "strong,tcp"):  # The second one moves the session's expiry, as a refresh does.
            player.write_text(f"{HEADER}udp,192.0.2.1,1000,198.51.100.7,27015,{value}\n")
            cluster.run("sessions", "import", player)
    finally:
        os.kill(tracker["pid"], signal.SIGCONT)
    wait_until(lambda: cluster.get_nodes()["tracker-3"].get("session_count") == 350_001)
    cluster.wait_until_ready()
    assert cluster.get_nodes()["tracker-3"]["counters"]["snapshots_started"] > tracker["counters"]["snapshots_started"]
    sessions = cluster.run_json("sessions", "history", "--client", "192.0.2.1")["sessions"]
    assert [(session["state"], session["start"] is not None) for session in sessions] == [("live", True)]


def test_history_says_when_it_omits_site_events(cluster: LocalCluster) -> None:
    assert "only the latest 1 site events" in cluster.run("sessions", "history", "--limit", 1).stderr
    assert cluster.run_json("sessions", "history")["warnings"] == []


class StoppingTrackerHandler(http.server.BaseHTTPRequestHandler):
    """Reports a ready backup, which the commands prefer, and refuses every other request."""

    def do_GET(self) -> None:
        self.server.requested_paths.append(self.path)
        self.send_response(200 if self.path == "/v1/status" else 503)
        self.end_headers()
        self.wfile.write(b'{"name": "tracker-1", "role": "tracker", "state": "ready"}')


class EndlessExportHandler(StoppingTrackerHandler):
    """Sends the rows of an export until the client closes the connection."""

    def do_GET(self) -> None:
        if not self.path.startswith("/v1/sessions/export"):
            super().do_GET()
            return
        self.send_response(200)
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            for _ in range(3000):
                self.wfile.write(b"udp,192.0.2.1,50000,198.51.100.7,27015,weak,udp\n" * 1000)
                time.sleep(0.01)


class EarlierImportHandler(StoppingTrackerHandler):
    """Imports like a tracker of commit f719d86, which accepts no parameter but `format`."""

    def do_POST(self) -> None:
        self.server.requested_paths.append(self.path)
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200 if self.path == "/v1/sessions/import?format=1" else 400)
        self.end_headers()
        self.wfile.write(b'{"established_count": 1, "unprotected_count": 0, "refused_count": 0}')

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"name": "tracker-1", "role": "tracker", "state": "ready", "rule_format": 3}')


@contextlib.contextmanager
def serve_mock_tracker(
    cluster: LocalCluster, directory: Path, handler: type[StoppingTrackerHandler]
) -> Iterator[http.server.HTTPServer]:
    """Creates the cluster directory `directory`, in which a server with `handler` replaces the first tracker."""
    shutil.copytree(cluster.directory / "secrets", directory / "secrets")
    configuration = (cluster.directory / "cluster.toml").read_text()
    admin_address = tomllib.loads(configuration)["node"][0]["admin_address"]
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        server.requested_paths = []
        (directory / "cluster.toml").write_text(configuration.replace(admin_address, f"127.0.0.1:{server.server_port}"))
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


def test_list_asks_another_node_if_one_stops(cluster: LocalCluster, tmp_path: Path) -> None:
    mirror_flows(cluster, [("203.0.113.1", 5000)], [b"first", b"second", b"third"])
    expected_clients = wait_until(lambda: list_clients(cluster))
    directory = tmp_path / "client"
    with serve_mock_tracker(cluster, directory, StoppingTrackerHandler) as server:
        output = run_seawall("sessions", "list", "--json", "--cluster", directory).stdout
    assert server.requested_paths[-1].startswith("/v1/sessions")
    assert {session["client"] for session in json.loads(output)["sessions"]} == expected_clients


def test_import_sends_no_export_time_to_a_release_without_tenants(cluster: LocalCluster, tmp_path: Path) -> None:
    source = tmp_path / "source.csv"
    source.write_text(
        f"# seawall sessions exported 2027-01-01T00:00:00Z\n{HEADER}udp,192.0.2.1,50000,198.51.100.7,27015,weak,udp\n"
    )
    with serve_mock_tracker(cluster, tmp_path / "client", EarlierImportHandler) as server:
        output = run_seawall("sessions", "import", source, "--cluster", tmp_path / "client").stdout
    assert "1 sessions are established" in output
    assert server.requested_paths == ["/v1/sessions/import?format=1"]


def test_an_interrupted_export_leaves_only_the_earlier_file(cluster: LocalCluster, tmp_path: Path) -> None:
    output_path = tmp_path / "exports/sessions.csv"
    output_path.parent.mkdir()
    output_path.write_text(HEADER)
    # A background job inherits an ignored SIGINT.
    command = ["env", "--default-signal", SEAWALL, "sessions", "export", output_path, "--cluster", tmp_path / "client"]
    with (
        serve_mock_tracker(cluster, tmp_path / "client", EndlessExportHandler),
        subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as export,
    ):
        wait_until(lambda: len(list(output_path.parent.iterdir())) == 2)
        export.send_signal(signal.SIGINT)
        _, error_output = export.communicate(timeout=30)
    assert list(output_path.parent.iterdir()) == [output_path]
    assert output_path.read_text() == HEADER
    assert export.returncode == 1
    assert "interrupted" in error_output

"""A loopback cluster that a test drives through the `seawall` command, as an operator would."""

import contextlib
import http.client
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("SEAWALL_BUILD_DIRECTORY", REPOSITORY / "build")).resolve()
SEAWALL = BUILD_DIRECTORY / "seawall"
SEAWALL_LAB = BUILD_DIRECTORY / "seawall-lab"
PROTECTED_PREFIXES = ("198.51.100.0/24", "2001:db8:5ea::/48")
PORT_BLOCK_SIZE = 300

Result = TypeVar("Result")


def wait_until(predicate: Callable[[], Result], timeout_seconds: float = 30) -> Result:
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{predicate} is still false after timeout_seconds={timeout_seconds}"
        time.sleep(0.05)
    return result


def find_thread_id(pid: int, thread_name: str) -> int:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has just exited.
            if (thread / "comm").read_text().strip() == thread_name:
                return int(thread.name)
    raise LookupError(f"process {pid} has no thread named {thread_name}")


def pause_process(pid: int) -> None:
    """Sends SIGSTOP and waits until every thread has stopped, because the signal takes effect asynchronously."""

    def is_stopped() -> bool:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has just exited.
            return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
        return False

    os.kill(pid, signal.SIGSTOP)
    wait_until(is_stopped)


def run_seawall(*arguments: object, expected_exit_code: int | None = 0) -> subprocess.CompletedProcess[str]:
    result = subprocess.run([SEAWALL, *map(str, arguments)], capture_output=True, text=True, timeout=180)
    assert expected_exit_code in (None, result.returncode), f"{arguments}: {result.stdout}{result.stderr}"
    return result


def find_free_base_port() -> int:
    """Returns the first of PORT_BLOCK_SIZE unused loopback ports below the ephemeral range."""
    ephemeral_port_min = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    base_ports = range(10000, ephemeral_port_min - PORT_BLOCK_SIZE, PORT_BLOCK_SIZE)
    for base_port in random.SystemRandom().sample(base_ports, len(base_ports)):
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_BLOCK_SIZE):
                for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=socket_type) as probe:
                        if socket_type == socket.SOCK_STREAM:  # As the nodes do: a port in TIME_WAIT is free.
                            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                        probe.bind(("127.0.0.1", port))
            return base_port
    raise RuntimeError(f"no block of {PORT_BLOCK_SIZE} loopback ports is free")


class LocalCluster:
    """The files of `seawall init`, and its processes: `seawall up` after start(), or single nodes."""

    def __init__(self, directory: Path, *init_arguments: object) -> None:
        self.directory = directory
        self.base_port = find_free_base_port()
        self.next_hop = ("127.0.0.1", self.base_port + 1)
        self.supervisor: subprocess.Popen[bytes] | None = None
        self.processes: dict[str, subprocess.Popen[bytes]] = {}  # Those of start_nodes, by name.
        protect_arguments = [f"--protect={prefix}" for prefix in PROTECTED_PREFIXES]
        run_seawall("init", directory, "--base-port", self.base_port, *protect_arguments, *init_arguments)

    def start_supervisor(self) -> None:
        self.supervisor = subprocess.Popen([SEAWALL, "up", "--cluster", self.directory])

    def start(self) -> "LocalCluster":
        self.start_supervisor()
        self.wait_until_ready()
        return self

    def stop(self) -> None:
        if self.supervisor is not None:
            self.supervisor.send_signal(signal.SIGINT)
            assert self.supervisor.wait(30) == 0
            self.supervisor = None

    def start_nodes(self, *names: str, directory: Path | None = None, **popen_options: Any) -> None:
        """Runs nodes without the supervisor, which would restart them. A name starts with its role."""
        for name in names:
            assert name not in self.processes, f"{name} is running"
            command = [str(SEAWALL), name.split("-")[0], "--name", name, "--cluster", str(directory or self.directory)]
            self.processes[name] = subprocess.Popen(command, **popen_options)

    def stop_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> list[int]:
        """Signals all of these nodes of start_nodes at once, and returns their exit codes."""
        for name in names:
            self.processes[name].send_signal(signal_number)
        exit_codes = [self.processes[name].wait(30) for name in names]
        for name in names:
            del self.processes[name]
        return exit_codes

    def restore(self, *arguments: object) -> Path:
        """Replaces the stopped cluster by a restore of its own directory. Returns the new path of that directory."""
        old_directory = Path(tempfile.mkdtemp(prefix="old-", dir=self.directory.parent))
        self.directory.rename(old_directory)
        run_seawall("restore", old_directory, self.directory, *arguments)
        return old_directory

    def run(self, *arguments: object, expected_exit_code: int | None = 0) -> subprocess.CompletedProcess[str]:
        return run_seawall(*arguments, "--cluster", self.directory, expected_exit_code=expected_exit_code)

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def get_nodes(self) -> dict[str, dict[str, Any]]:
        """Returns the status of each node by name."""
        status = json.loads(self.run("status", "--json", expected_exit_code=None).stdout)
        return {node["name"]: node for node in status["nodes"]}

    def push_rules(self, text: str) -> None:
        """Pushes `text`, which states no version, as the next one."""
        path = self.directory / "pushed.toml"
        path.write_text(f"version = {self.get_nodes()['filter-1']['rule_version'] + 1}\n{text}")
        self.run("rules", "push", path, "--confirm")

    def get_monitor_url(self, name: str) -> str:
        nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["node"]
        return next(f"http://{node['monitor_address']}" for node in nodes if node["name"] == name)

    @contextlib.contextmanager
    def open_admin_request(
        self, name: str, method: str, path: str, body: object = None, timeout_seconds: float = 60
    ) -> Iterator[http.client.HTTPResponse]:
        """Yields one node's reply once its header has arrived. `body` is sent as JSON."""
        nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["node"]
        address = next(node["admin_address"] for node in nodes if node["name"] == name)
        headers = {"Authorization": f"Bearer {(self.directory / 'secrets/admin.token').read_text().strip()}"}
        with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout_seconds)) as connection:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            with connection.getresponse() as response:
                yield response

    def send_admin_request(self, name: str, method: str, path: str, body: object = None) -> tuple[int, str]:
        """Returns the status and the body of the reply."""
        with self.open_admin_request(name, method, path, body) as response:
            return response.status, response.read().decode()

    def wait_until_ready(self) -> None:
        self.run("status", "--wait", 60)

    def read_logs(self) -> dict[str, str]:
        return {path.stem: path.read_text(errors="replace") for path in sorted(self.directory.glob("run/*.log"))}

"""A cluster on this machine whose processes, disks, retained memory and links the recorder controls."""

import json
import mmap
import os
import random
import shutil
import subprocess
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from .cluster import Cluster
from .frames import IPV4_PREFIX
from .network import ROUTER_HOST, Network

FILLER_FILE = "filler"


def mount_tmpfs(path: Path) -> None:
    path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)


def damage_file(path: Path, generator: random.Random) -> None:
    """Truncates the file at a random offset, or inverts the byte there."""
    with path.open("r+b") as file:
        file.seek(offset := generator.randrange(path.stat().st_size))
        if generator.random() < 0.5:
            file.truncate()
        else:
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 0xFF]))


class LocalCluster(Cluster):
    def __init__(self, directory: Path, binary: Path, network: Network, worker_count: int, max_sessions: int) -> None:
        self.network = network
        hosts_path = directory.with_name("hosts.txt")
        suffixes = {site: f"@{site}" if site else "" for site in network.router_hosts}
        rows = (
            f"{name}{suffixes[site]} {name.split('-')[0]} {network.hosts[name]}\n"
            for name, site in network.sites.items()
        )
        hosts_path.write_text("".join(rows))
        options = f"--workers {worker_count} --max-sessions {max_sessions} --protect {IPV4_PREFIX}"
        options += "".join(f" --router {host}{suffixes[site]}" for site, host in network.router_hosts.items())
        options += f" --next-hop {ROUTER_HOST}:4790"
        command = [binary, "init", directory, "--hosts", hosts_path, *options.split()]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        shutil.copy(Path(__file__).with_name("initial-rules.toml"), directory / "rules.toml")
        super().__init__(directory, binary)
        self.binaries = dict.fromkeys(self.nodes, binary)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.memory_directory = directory / "memory"
        mount_tmpfs(self.memory_directory)

    def start_node(self, name: str) -> None:
        environment = {**os.environ, "SEAWALL_MEMORY_FILE": str(self.memory_directory / name)}
        with (self.directory / f"{name}.log").open("ab") as log:
            command = [self.binaries[name], self.nodes[name].role, "--name", name, "--cluster", self.directory]
            command = self.network.get_command_prefix(name) + command
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        (self.directory / f"{name}.pid").write_text(str(self.processes[name].pid))

    def kill_all_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def discard_memory(self, name: str) -> None:
        """Makes the node's next start a cold one."""
        (self.memory_directory / name).unlink(missing_ok=True)

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def list_warm_starts(self) -> list[tuple[float, str]]:
        """Returns the Unix time and the node of each start that found its table in retained memory."""
        return [
            (datetime.fromisoformat(json.loads(line)["time"]).timestamp(), name)
            for name in self.nodes
            for line in (self.directory / f"{name}.log").read_text().splitlines()
            if '"message":"warm start' in line
        ]

    def write_foreign_disks(self) -> None:
        """Runs the cluster once, with a rule set that admits the probes and has a higher version than any push."""
        path = self.directory / "rules.toml"
        path.write_text(path.read_text().replace("version = 1", "version = 1000000"))
        for name in self.nodes:
            self.start_node(name)
        self.run_command("status", "--wait", "60").check_returncode()
        self.kill_all_nodes()
        for name in self.nodes:
            self.discard_memory(name)

    def mount_small_disk(self, name: str) -> None:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", self.get_data_directory(name)], check=True)

    def fill_small_disk(self, name: str) -> None:
        with (self.get_data_directory(name) / FILLER_FILE).open("wb", buffering=0) as file, suppress(OSError):
            while True:
                file.write(bytes(1 << 20))

    def enlarge_small_disk(self, name: str) -> None:
        (self.get_data_directory(name) / FILLER_FILE).unlink()
        subprocess.run(["mount", "-o", "remount,size=8g", self.get_data_directory(name)], check=True)

    def save_disk(self, name: str) -> None:
        """Keeps a copy of a stopped node's data directory as its old disk."""
        shutil.rmtree(self.directory / "old" / name, ignore_errors=True)
        shutil.copytree(
            self.get_data_directory(name), self.directory / "old" / name, ignore=shutil.ignore_patterns(FILLER_FILE)
        )

    def replace_disk(self, name: str, disk: str, generator: random.Random) -> None:
        data_directory = self.get_data_directory(name)
        if (data_directory / FILLER_FILE).exists():
            return  # A full disk stays as it is.
        if disk in ("old", "empty"):
            if data_directory.is_mount():
                subprocess.run(["umount", data_directory], check=True)
            shutil.rmtree(data_directory, ignore_errors=True)
        if disk == "old":
            shutil.copytree(self.directory / "old" / name, data_directory)
        for path in sorted(data_directory.rglob("*")) if disk == "damaged" else ():
            if path.is_file() and path.stat().st_size:
                damage_file(path, generator)

    def corrupt_entries(self, name: str, server: bytes, clients: set[bytes]) -> int:
        """Flips a bit of each of `clients` that is stored beside `server`, in either byte order. Returns the count."""
        flip_count = 0
        with (self.memory_directory / name).open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            for step in (1, -1):
                offset = 0
                # Python 3.11.2 reads one byte beyond the searched range, which faults at the end of a mapping.
                while (offset := memory.find(server[::step], offset + 4, len(memory) - 1)) >= 0:
                    for start in (offset - 4, offset + 4):
                        if memory[start : start + 4][::step] in clients:
                            memory[start + (2 if step == 1 else 1)] ^= 0x10
                            flip_count += 1
        return flip_count

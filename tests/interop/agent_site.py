"""Runs a scenario through the lab's agents, with one network namespace for each node's machine.

lab 10.9.0.1 -- bridge --+-- 10.9.1.1  tracker-1 and its agent
                          +-- 10.9.1.2  ...

Usage, as root: PYTHONPATH=tests/system tests/interop/agent_site.py SCENARIO TRACKERS FILTERS [LAB_OPTION...]
"""

import contextlib
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from local_cluster import SEAWALL, SEAWALL_LAB, run_seawall
from namespace import Namespace, Process

LAB_ADDRESS = "10.9.0.1"
LAB_MAC_ADDRESS = "02:00:0a:09:00:01"
AGENT_PORT = 7300
DOWNTIME_SECONDS = 1


class AgentSite:
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack, tracker_count: int, filter_count: int) -> None:
        self.directory = directory
        self.cluster_directory = directory / "site"
        names = [f"tracker-{index + 1}" for index in range(tracker_count)]
        names += [f"filter-{index + 1}" for index in range(filter_count)]
        self.addresses = {name: f"10.9.1.{index + 1}" for index, name in enumerate(names)}
        hosts_path = directory / "hosts"
        hosts_path.write_text("".join(f"{name} {name.split('-')[0]} {self.addresses[name]}\n" for name in names))
        run_seawall(
            *("init", self.cluster_directory, "--hosts", hosts_path, "--protect=198.18.0.0/15", "--mode=enforce"),
            *("--router=127.0.0.1:7301", "--next-hop=127.0.0.1:7302"),
        )
        # A decrease to a scenario's idle timeouts would apply only after the run.
        rules_path = self.cluster_directory / "rules.toml"
        rules_path.write_text(re.sub(r'^(udp|tcp) = ".*"', r'\1 = "20s"', rules_path.read_text(), flags=re.MULTILINE))
        self.lab = Namespace(directory, cleanup)
        # By default a bridge takes the lowest MAC address of its ports, and that port reaches the lab without it.
        self.lab.run_script(f"ip link add bridge0 address {LAB_MAC_ADDRESS} up type bridge")
        self.lab.run_script(f"ip address add {LAB_ADDRESS}/16 dev bridge0")
        self.machines = {name: Namespace(directory, cleanup) for name in names}
        for name, machine in self.machines.items():
            self.lab.connect_peer(name, machine, [f"{self.addresses[name]}/16"])
            self.lab.run_script(f"ip link set {name} master bridge0")
        self.processes: dict[str, list[Process]] = {}
        for name in names:
            self.start_machine(name)

    def start_machine(self, name: str) -> None:
        cluster = f"--cluster={self.cluster_directory}"
        agent = (SEAWALL_LAB, "agent", cluster, f"--listen={self.addresses[name]}:{AGENT_PORT}", f"--lab={LAB_ADDRESS}")
        self.processes[name] = [
            self.machines[name].start_process(f"{name}-agent", *agent),
            self.machines[name].start_process(name, SEAWALL, name.split("-")[0], "--name", name, cluster),
        ]
        for process in self.processes[name]:
            self.machines[name].cleanup.callback(process.handle.kill)  # The last nodes would refuse to drain.

    def cycle_power(self, names: list[str]) -> None:
        """The machines fall silent first, so that no connection is closed."""
        self.lab.run_script("".join(f"ip link set {name} nomaster;" for name in names))
        for name in names:
            for process in self.processes[name]:
                process.handle.kill()
                process.handle.wait()
        time.sleep(DOWNTIME_SECONDS)
        self.lab.run_script("".join(f"ip link set {name} master bridge0;" for name in names))
        for name in names:
            self.start_machine(name)

    def count_lab_packets(self) -> int:
        """Returns how many packets the lab has sent and received, with each segment of TCP counted."""
        header, values = (line.split() for line in self.lab.run_command("grep", "^Tcp:", "/proc/net/snmp").splitlines())
        return sum(int(values[header.index(name)]) for name in ("InSegs", "OutSegs"))

    def run_lab(self, scenario_path: Path, *options: str) -> Any:
        """Cycles the power of each `external` fault's nodes, and returns the report."""
        report_path = self.directory / "report.json"
        command = self.lab.wrap_command(
            *(SEAWALL_LAB, "run", scenario_path, f"--cluster={self.cluster_directory}", f"--agent-port={AGENT_PORT}"),
            *(f"--report={report_path}", *options),
        )
        with subprocess.Popen(["env", f"TMPDIR={self.directory}", *command], stdout=subprocess.PIPE, text=True) as lab:
            for line in lab.stdout or ():
                print(line, end="", flush=True)
                if match := re.match(r" *[\d.]+ s  (?:\S+: )?external (.*) for ", line):
                    self.cycle_power(match[1].split(", "))
        return json.loads(report_path.read_text())


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        site = AgentSite(Path(directory), cleanup, int(sys.argv[2]), int(sys.argv[3]))
        start_time = time.monotonic()
        report = site.run_lab(Path(sys.argv[1]).resolve(), *sys.argv[4:])
        print(f"The lab's link carried {site.count_lab_packets() / (time.monotonic() - start_time):.0f} packets/s.")
    sys.exit(0 if report["passed"] else 1)


if __name__ == "__main__":
    main()

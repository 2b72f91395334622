"""A network namespace per node, joined by a bridge on which nftables cuts links and counts what it drops."""

import json
import subprocess
from pathlib import Path

ROUTER_HOST = "172.31.0.1"
# The source and the target of the packets.
Link = tuple[str, str]
RULESET = """
table bridge faults {
  chain forward { type filter hook forward priority 0; }
  chain input { type filter hook input priority 0; }
  chain output { type filter hook output priority 0; }
}
"""


def run_script(command: list[str], script: str) -> str:
    return subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.PIPE).stdout


class Network:
    """The bridge is in the caller's namespace, and has the router's address."""

    def __init__(self, directory: Path, names: list[str]) -> None:
        self.directory = directory
        self.hosts = {name: f"172.31.0.{10 + index}" for index, name in enumerate(names)}
        self.sites = dict.fromkeys(names, "")
        self.router_hosts = {"": ROUTER_HOST}
        self.chain_count = 0
        directory.mkdir()
        bridge = f"link add name site type bridge\naddress add {ROUTER_HOST}/24 dev site\nlink set site up\n"
        run_script(["ip", "-batch", "-"], bridge + "link set site address 02:00:00:00:01:01\nlink set lo up\n")
        for name, host in self.hosts.items():
            (directory / name).touch()
            subprocess.run(["unshare", f"--net={directory / name}", "true"], check=True)
            pair = f"link add name {name} type veth peer name eth0 netns {directory / name}\n"
            run_script(["ip", "-batch", "-"], pair + f"link set {name} master site up\n")
            script = f"address add {host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
            run_script([*self.get_command_prefix(name), "ip", "-batch", "-"], script)
        run_script(["nft", "-f", "-"], RULESET)

    def get_command_prefix(self, name: str) -> list[str]:
        return ["nsenter", f"--net={self.directory / name}"]

    def add_drop_chain(self, matches: list[tuple[str, str]], counted_protocol: str) -> str:
        """Drops the packets of each (hook, expression) of `matches`, atomically. Returns the name of the new chain."""
        self.chain_count += 1
        chain = f"fault{self.chain_count}"
        lines = [
            f"add chain bridge faults {chain}",
            f"add counter bridge faults {chain}",
            f"add rule bridge faults {chain} ip protocol {counted_protocol} counter name {chain}",
            f"add rule bridge faults {chain} drop",
            *(f"add rule bridge faults {hook} {expression} jump {chain}" for hook, expression in matches),
        ]
        run_script(["nft", "-f", "-"], "\n".join(lines) + "\n")
        return chain

    def cut_links(self, links: list[Link], loss_percent: int = 100) -> str:
        """Drops all IP traffic on `links`. Only TCP, which carries the replication, counts as an effect."""
        sampling = f" numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
        matches = [
            (
                "forward" if self.sites[source] == self.sites[target] else "input",  # The router forwards those.
                f"ip saddr {self.hosts[source]} ip daddr {self.hosts[target]}{sampling}",
            )
            for source, target in links
        ]
        return self.add_drop_chain(matches, "tcp")

    def disconnect_node(self, name: str) -> str:
        sent, received = f"ip saddr {self.hosts[name]}", f"ip daddr {self.hosts[name]}"
        matches = [("forward", sent), ("forward", received), ("input", sent), ("output", received)]
        return self.add_drop_chain(matches, "tcp")

    def cut_mirror(self, name: str, packet_port: int) -> str:
        return self.add_drop_chain([("output", f"ip daddr {self.hosts[name]} udp dport {packet_port}")], "udp")

    def flush_drop_chain(self, chain: str) -> None:
        run_script(["nft", "flush", "chain", "bridge", "faults", chain], "")

    def get_drop_count(self, chain: str) -> int:
        reply = json.loads(run_script(["nft", "--json", "list", "counter", "bridge", "faults", chain], ""))
        return reply["nftables"][-1]["counter"]["packets"]

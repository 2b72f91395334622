"""Episodes with random nodes, durations and disks. Each ends when every node is ready again."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import permutations, product
from math import inf
from pathlib import Path

from .injector import FaultInjector, list_links_between
from .record import EXPIRY_BOUND, LOSS_DETECTION_TIME, SHORT_TIMEOUT, Fault, Health

RANDOM_EPISODES = (
    "kill_primary kill_filter pause_primary pause_any stop_any isolate_primary cut_random_links leave_single_survivors "
    "restart_site upgrade_nodes kill_repeatedly pause_several kill_all_trackers kill_for_long replace_member "
    "lose_quorum lose_quorum_for_long stop_all_nodes fill_disk start_foreign_node disconnect_any lose_peer_packets "
    "split_site kill_during_partition isolate_random_holders overload_filter rotate_secrets"
).split()
FULL_DISK_EPISODES = "kill_primary kill_repeatedly restart_site stop_all_nodes leave_single_survivors".split()


class RandomEpisodes(FaultInjector):
    def crash_node(self, name: str) -> None:
        fault = self.kill_node(name)
        self.sleep_randomly(0, 0.3, 1, SHORT_TIMEOUT * 1.5)
        self.restart_node(fault)

    def pause_nodes(self, names: list[str]) -> None:
        faults = [self.signal_node("pause", name, signal.SIGSTOP) for name in names]
        for fault in faults:
            self.sleep_randomly(0.05, 0.2, 1, SHORT_TIMEOUT * 1.5)
            self.continue_node(fault)

    def cut_links_briefly(self, links: list[tuple[str, str]]) -> None:
        with self.cut_links(links):
            self.sleep_randomly(0.3, 1.5, SHORT_TIMEOUT * 2.5)

    def kill_primary(self) -> None:
        self.crash_node(self.find_primary())

    def kill_filter(self) -> None:
        self.crash_node(self.generator.choice(self.cluster.filters))

    def pause_primary(self) -> None:
        self.pause_nodes([self.find_primary()])

    def pause_any(self) -> None:
        self.pause_nodes([self.generator.choice(self.names)])

    def pause_several(self) -> None:
        self.pause_nodes(self.generator.sample(self.names, self.generator.randint(2, 4)))

    def stop_any(self) -> None:
        name = self.generator.choice([self.find_primary(), self.generator.choice(self.names)])
        self.restart_node(self.signal_node("stop", name, signal.SIGTERM))

    def isolate_primary(self) -> None:
        """Cuts off the primary and perhaps a filter, in one direction or both."""
        names = [self.find_primary(), *self.generator.sample(self.cluster.filters, self.generator.randint(0, 1))]
        outbound = [(name, other) for name in names for other in self.names if other not in names]
        inbound = [(target, source) for source, target in outbound]
        self.cut_links_briefly(self.generator.choice((outbound, inbound, outbound + inbound)))

    def draw_links(self) -> list[tuple[str, str]]:
        """Returns random one-way links. One leads to a tracker, because two filters may exchange nothing."""
        all_links = list(permutations(self.names, 2))
        links = self.generator.sample(all_links, self.generator.randint(1, len(all_links) // 2))
        return [*links, self.generator.choice(list(product(self.cluster.filters, self.cluster.trackers)))]

    def cut_random_links(self) -> None:
        self.cut_links_briefly(self.draw_links())

    def split_site(self) -> None:
        names, count = self.generator.sample(self.names, len(self.names)), self.generator.randrange(1, len(self.names))
        self.cut_links_briefly(list_links_between(names[:count], names[count:]))

    def kill_during_partition(self) -> None:
        with self.cut_links(self.draw_links()):
            self.sleep_randomly(0.1, 1, 4)
            self.crash_node(self.generator.choice(self.names))
            self.sleep_randomly(0.3, 2)

    def lose_peer_packets(self) -> None:
        with self.cut_links(list(permutations(self.names, 2)), loss_percent=self.generator.choice((1, 5))):
            self.sleep_randomly(2, 5)

    def disconnect_any(self) -> None:
        """The node reaches neither its peers nor the router."""
        name = self.generator.choice(self.names)
        with self.drop_packets("disconnect", name, [], partial(self.cluster.network.disconnect_node, name)):
            self.sleep_randomly(0.2, 1.5, SHORT_TIMEOUT * 1.5)

    def kill_repeatedly(self) -> None:
        """Kills nodes while others still rejoin. One tracker and one filter are left alone."""
        survivors = [self.generator.choice(self.cluster.trackers), self.generator.choice(self.cluster.filters)]
        for _ in range(self.generator.randint(3, 8)):
            self.restart_node(self.kill_node(self.generator.choice([n for n in self.names if n not in survivors])))
            self.sleep_randomly(0.05, 0.2, 0.6)

    def leave_single_survivors(self) -> None:
        """Leaves one tracker and one filter, then replaces that filter by one that rejoins from the tracker."""
        tracker = self.generator.choice(self.cluster.trackers)
        first_filter, second_filter = self.generator.sample(self.cluster.filters, 2)
        faults = {name: self.kill_node(name) for name in self.names if name not in (tracker, first_filter)}
        self.sleep_randomly(0.5, SHORT_TIMEOUT * 1.5)
        self.restart_node(faults.pop(second_filter))
        self.wait_until(
            lambda: self.router.get_health(second_filter) != Health.DOWN, f"{second_filter} rejoins from {tracker}"
        )
        faults[first_filter] = self.kill_node(first_filter)
        self.sleep_randomly(0.5, 2)
        for fault in self.generator.sample(list(faults.values()), len(faults)):
            self.restart_node(fault)
            self.sleep_randomly(0, 0.3)

    def restart_site(self) -> None:
        """Kills every node at once. The trackers keep their disks."""
        faults = [self.kill_node(name) for name in self.names]
        for fault in self.generator.sample(faults, len(faults)):
            self.restart_node(fault, "intact" if fault.node in self.cluster.trackers else None)
            self.sleep_randomly(0, 0.1)

    def upgrade_nodes(self) -> None:
        """Upgrades every node to the other build, and back."""
        for binary in self.binaries[::-1]:
            self.upgrade_to_binary(binary)

    def upgrade_to_binary(self, binary: Path) -> None:
        """Runs `seawall upgrade`, and acts as the service manager."""
        faults = [self.begin_fault("upgrade", name) for name in self.names]
        command = f'kill -TERM "$(cat "{self.cluster.directory}/$SEAWALL_NODE.pid")"'
        with ThreadPoolExecutor() as executor:
            future = executor.submit(self.cluster.run_command, "upgrade", "--settle", "0", "--restart-command", command)
            while not future.done():
                for fault in faults:
                    if fault.end == inf and self.cluster.processes[fault.node].poll() is not None:
                        self.cluster.binaries[fault.node] = binary
                        self.restart_node(fault, "intact")
                time.sleep(0.01)
        for fault in faults:
            fault.end = min(fault.end, time.monotonic())
        self.expect_result(future.result())

    def rotate_secrets(self) -> None:
        """Rotates the secrets, restarts a node, and returns to the first secrets."""
        backup_directory, token = self.cluster.directory / "backup", self.cluster.read_secret("admin.token")
        shutil.copytree(self.cluster.directory / "secrets", backup_directory / "secrets", dirs_exist_ok=True)
        self.expect_result(self.cluster.run_command("secrets", "rotate"))
        self.expect_token_refusal(token)
        self.restart_node(self.signal_node("stop", self.generator.choice(self.names), signal.SIGTERM))
        self.wait_until_all_ready()
        self.expect_result(self.cluster.run_command("secrets", "rotate", "--to", backup_directory))

    def kill_all_trackers(self) -> None:
        """Only the filters keep the table and the rules."""
        faults = [self.kill_node(name) for name in self.cluster.trackers]
        self.sleep_randomly(0.3, SHORT_TIMEOUT * 1.5)
        for fault in faults:
            self.cluster.discard_memory(fault.node)
            self.restart_node(fault, self.generator.choice(("old", "empty", "damaged")))

    def kill_for_long(self) -> None:
        """Keeps one node dead until sessions must expire without it."""
        fault = self.kill_node(self.generator.choice(self.names))
        time.sleep(LOSS_DETECTION_TIME + EXPIRY_BOUND + 3)
        self.restart_node(fault)

    def replace_member(self) -> None:
        """Removes a running node from the roster, and adds it again with an empty disk."""
        path = self.cluster.directory / "cluster.toml"
        config = path.read_text()
        fault = self.begin_fault("stop", self.generator.choice(self.names))
        self.expect_result(self.cluster.run_command("cluster", "remove", fault.node))
        path.with_suffix(".new").write_text(config)
        path.with_suffix(".new").replace(path)
        self.sleep_randomly(1)
        self.expect_result(self.cluster.run_command("cluster", "add", fault.node))
        self.restart_node(fault, "empty")

    def lose_quorum_for_long(self) -> None:
        """Outlasts the 10 s for which a filter keeps an idle provisional flow."""
        self.lose_quorum(15)

    def lose_quorum(self, duration: float = 3) -> None:
        faults = [self.kill_node(name) for name in self.generator.sample(self.cluster.trackers, 2)]
        time.sleep(duration)
        for fault in faults:
            self.restart_node(fault)

    def stop_all_nodes(self) -> None:
        """Sends SIGTERM to every node at once. A quorum for rule changes must defer it until others are back."""
        processes = self.cluster.processes
        faults = [self.signal_node("stop", name, signal.SIGTERM) for name in self.names]

        def find_exited() -> list[Fault]:
            return [fault for fault in faults if processes[fault.node].poll() is not None]

        quorum_size = 2 + len(self.cluster.filters) // 2 + 1
        self.wait_until(lambda: len(find_exited()) >= len(self.names) - quorum_size, "all but a quorum exit")
        self.sleep_randomly(0.5, 2)
        while any(fault.end == inf for fault in faults):
            self.wait_until(lambda: bool(find_exited()), "a node that deferred SIGTERM exits")
            for fault in find_exited():
                self.restart_node(fault)

    def fill_disk(self) -> None:
        """Restarts a node on a small disk. `run_episode` then fills it."""
        fault = self.kill_node(self.generator.choice(self.names))
        self.cluster.processes[fault.node].wait()
        self.cluster.mount_small_disk(fault.node)
        self.restart_node(fault, "intact")

    def run_full_disk_episodes(self, name: str) -> None:
        """Runs two episodes while the disk of `name` is full. With space again, it must store the active rule set."""
        get_status = partial(self.cluster.get_status, name)
        fault = self.begin_fault("full_disk", name)
        self.cluster.fill_small_disk(name)
        self.wait_until(lambda: get_status().get("counters", {}).get("disk_errors", 0) > 0, f"{name} has disk errors")
        fault.effect = get_status().get("counters", {}).get("disk_errors", 0)
        for episode in self.generator.sample(FULL_DISK_EPISODES, 2):
            time.sleep(2)
            self.run_episode(episode)
        self.cluster.enlarge_small_disk(name)
        fault.end = time.monotonic()
        version = max(self.cluster.get_status(node).get("active_rule_version", 0) for node in self.names)
        self.wait_until(lambda: (get_status().get("stored_rule_version") or 0) >= version, f"{name} stores {version}")

    def run_episode(self, name: str) -> None:
        super().run_episode(name)
        if name == "fill_disk":
            self.run_full_disk_episodes(self.record.faults[-1].node)

    def count_peer_refusals(self) -> int:
        return sum(self.cluster.get_status(name).get("counters", {}).get("peer_refusals", 0) for name in self.names)

    def start_foreign_node(self) -> None:
        """Starts a node with the disk of another cluster, then that cluster's own node at the same addresses."""
        fault = self.kill_node(name := self.generator.choice(self.names))
        self.cluster.processes[name].wait()
        foreign_disk, disk = self.foreign_cluster.get_data_directory(name), self.cluster.get_data_directory(name)
        self.cluster.replace_disk(name, "empty", self.generator)
        shutil.copytree(foreign_disk, disk, dirs_exist_ok=True)
        self.expect_result(
            self.cluster.run_command(self.cluster.nodes[name].role, "--name", name, timeout=30), 1, "cluster"
        )
        is_unchanged = subprocess.run(["diff", "--recursive", "--brief", foreign_disk, disk]).returncode == 0
        self.record_operation(is_unchanged, f"{name} changed the disk of another cluster")
        refusal_count = self.count_peer_refusals()
        self.foreign_cluster.start_node(name)
        time.sleep(1.5)
        self.wait_until(lambda: self.count_peer_refusals() > refusal_count, f"a peer refuses the foreign {name}")
        self.foreign_cluster.kill_all_nodes()
        self.restart_node(fault, self.generator.choice(("old", "empty")))

    def kill_filter_twice(self) -> None:
        name = self.generator.choice(self.cluster.filters)
        self.restart_node(self.kill_node(name))
        self.wait_until_all_ready()
        self.restart_node(self.kill_node(name))

    def run_full_table_episodes(self) -> None:
        self.run_episode(self.generator.choice(("kill_filter_twice", "kill_primary", "pause_any")))

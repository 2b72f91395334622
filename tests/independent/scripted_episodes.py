"""Compound faults in a fixed order. Each broke a promise in commit 1fad856; the seed only chooses the nodes."""

import signal
import time
from ipaddress import ip_address
from itertools import product

from . import frames
from .injector import FaultInjector, list_links_between
from .record import Health
from .session_files import FIRST_FILLER_INDEX, HEADER, write_session_file

SCRIPTED_EPISODES = (
    "restart_beside_survivors cut_filter_then_lose_quorum cut_all_filters chain_filters cut_one_way "
    "resume_without_quorum forget_acknowledged_rules pause_survivors fail_each_tracker cut_mirror corrupt_table "
    "restart_before_detection drain_after_recovery"
).split()
CORRUPTED_SESSION_COUNT = 200


def compute_missed_count(background_count: int) -> int:
    """Returns how many sessions resume_without_quorum imports during its pause."""
    return min(background_count, 2_000_000)


class ScriptedEpisodes(FaultInjector):
    def list_backups(self) -> list[str]:
        primary = self.find_primary()
        return [name for name in self.shuffle_nodes()[0] if name != primary]

    def restart_beside_survivors(self) -> None:
        """One tracker and one filter survive. A second filter restarts with its disk intact."""
        trackers, filters = self.shuffle_nodes()
        *faults, last_fault = [self.kill_node(name) for name in trackers[1:] + filters[1:]]
        time.sleep(1)
        self.restart_node(last_fault, "intact")
        self.wait_until(lambda: self.router.get_health(last_fault.node) != Health.DOWN, f"{last_fault.node} rejoins")
        time.sleep(1.5)
        for fault in faults:
            self.restart_node(fault, "intact")

    def cut_filter_then_lose_quorum(self) -> None:
        """One filter reaches only the other filters. Then two trackers die, so the router uses it again."""
        trackers, filters = self.shuffle_nodes()
        with self.cut_links(list_links_between(filters[:1], trackers)):
            time.sleep(2)
            faults = [self.kill_node(name) for name in trackers[:2]]
            time.sleep(2)
        for fault in faults:
            self.restart_node(fault, "intact")

    def cut_all_filters(self) -> None:
        """No filter reaches a tracker while players join, for long enough that TCP backs off."""
        with self.cut_links(list_links_between(*self.shuffle_nodes())):
            time.sleep(7)

    def chain_filters(self) -> None:
        """Half of the filters reach only one backup, and the rest reach only those filters."""
        trackers, filters = self.shuffle_nodes()
        open_links = list_links_between(filters[: len(filters) // 2], self.list_backups()[:1])
        with self.cut_links([link for link in list_links_between(filters, trackers) if link not in open_links]):
            time.sleep(6)

    def cut_one_way(self) -> None:
        """Each filter loses one direction of its links to two or three trackers."""
        trackers, filters = self.shuffle_nodes()
        links = []
        for index, name in enumerate(filters):
            pairs = product([name], self.generator.sample(trackers, 2 + index % 2))
            links += [self.generator.choice((pair, pair[::-1])) for pair in pairs]
        with self.cut_links(links):
            time.sleep(6)

    def resume_without_quorum(self) -> None:
        """A paused filter misses sessions, and resumes after two trackers died. The cut keeps its sockets empty."""
        trackers, filters = self.shuffle_nodes()
        path, count = self.cluster.directory / "missed.csv", compute_missed_count(self.record.background_count)
        write_session_file(path, range(FIRST_FILLER_INDEX, FIRST_FILLER_INDEX + count), "short")
        with self.cut_links(list(product(trackers, filters[:1]))):
            time.sleep(0.05)
            pause = self.signal_node("pause", filters[0], signal.SIGSTOP)
            self.expect_result(self.cluster.run_command("sessions", "import", path))
            time.sleep(1.5)
            faults = [self.kill_node(name) for name in self.list_backups()]
        time.sleep(1)
        self.continue_node(pause)
        time.sleep(2)
        for fault in faults:
            self.restart_node(fault, "intact")

    def forget_acknowledged_rules(self) -> None:
        """A filter acknowledges a push and loses its disk, beside an empty tracker and filters that missed the push."""
        trackers, (name, *other_filters) = self.shuffle_nodes()
        with self.cut_links(list_links_between(other_filters, [name, *trackers])):
            time.sleep(0.5)
            self.wait_until_newer_rules_run(name)
            time.sleep(0.5)
            faults = [self.kill_node(node) for node in (name, *trackers)]
        for fault in faults[:2]:
            self.restart_node(fault, "empty", is_cold=True)
        time.sleep(4)
        for fault in faults[2:]:
            self.restart_node(fault, "intact")

    def pause_survivors(self) -> None:
        """The surviving tracker and filter are paused for 4 s, while the others restart from old disks."""
        trackers, filters = self.shuffle_nodes()
        faults = [self.kill_node(name) for name in trackers[1:] + filters[1:]]
        pauses = [self.signal_node("pause", name, signal.SIGSTOP) for name in (trackers[0], filters[0])]
        for fault in faults:
            self.restart_node(fault, "old", is_cold=True)
        time.sleep(4)
        for pause in pauses:
            self.continue_node(pause)

    def fail_each_tracker(self) -> None:
        """Pauses and kills each tracker, each time in an episode of its own, to which the deadlines apply."""
        for name, kind in product(self.shuffle_nodes()[0], ("pause", "kill")):
            fault = self.signal_node(kind, name, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
            time.sleep(1.2)
            if kind == "pause":
                self.continue_node(fault)
            else:
                self.restart_node(fault, "intact")
            self.end_episode()
            time.sleep(1)
            self.begin_episode("fail_each_tracker")

    def cut_mirror(self) -> None:
        """One tracker's mirror link is dead, while its BFD and peer links work."""
        name = self.generator.choice(self.cluster.trackers)
        port = self.cluster.nodes[name].packet_endpoint[1]
        with self.drop_packets("dead_mirror", name, [], lambda: self.cluster.network.cut_mirror(name, port)):
            time.sleep(8)

    def corrupt_table(self) -> None:
        """Flips a bit of some entries in one filter's memory. The final exports show whether they were repaired."""
        name, server = self.generator.choice(self.cluster.filters), ip_address(frames.CORRUPTED_SERVER)
        clients = [ip_address("100.70.0.0") + index for index in range(CORRUPTED_SESSION_COUNT)]
        self.record.corrupted_sessions = [f"udp,{client},4446,{server},{frames.GENERIC_PORT + 1}" for client in clients]
        path = self.cluster.directory / "corrupted.csv"
        path.write_text(HEADER.decode() + "".join(f"{key},strong,long\n" for key in self.record.corrupted_sessions))
        self.expect_result(self.cluster.run_command("sessions", "import", path))
        time.sleep(0.3)
        fault = self.begin_fault("bit_flip", name)
        fault.effect = self.cluster.corrupt_entries(name, server.packed, {client.packed for client in clients})

        def is_repaired() -> bool:
            _, rows = self.cluster.send_request(name, f"/v1/sessions/export?server={server}", None, timeout=30)
            time.sleep(0.5)
            return all(key in rows for key in self.record.corrupted_sessions)

        self.wait_until(is_repaired, f"{name} repairs its table", 60 + self.record.get_recovery_timeout())
        fault.end = time.monotonic()

    def restart_before_detection(self) -> None:
        """Filters restart, and the last one is drained, before the router's BFD sessions time out."""
        _, (last_filter, *other_filters) = self.shuffle_nodes()
        for disk in ("intact", "empty"):
            for fault in [self.kill_node(name) for name in other_filters]:
                self.restart_node(fault, disk, is_cold=disk == "empty")
            self.restart_node(self.signal_node("stop", last_filter, signal.SIGTERM), "intact")
            self.wait_until_all_ready()

    def drain_after_recovery(self) -> None:
        """After a long loss of the quorum, a drain must succeed as soon as the router has every node as ready."""
        trackers, filters = self.shuffle_nodes()
        faults = [self.kill_node(name) for name in trackers[:2]]
        time.sleep(6)
        for fault in faults:
            self.restart_node(fault, "intact")
        get_health = self.router.get_health
        self.wait_until(lambda: all(get_health(name) == Health.READY for name in self.names), "every node is ready")
        for name in (trackers[2], filters[0]):
            self.resume_node(self.drain_node(name))

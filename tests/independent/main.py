"""Runs real nodes under load and faults, records packets and commands, and checks the record against the promises."""

import argparse
import atexit
import gc
import multiprocessing
import pickle
import shutil
import signal
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from datetime import UTC, datetime
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from .attacked_players import AttackedPlayers
from .checks import check_record
from .cluster import Cluster
from .fault_log import add_external_faults, read_fault_log
from .flood import send_flood
from .kernel_client import TUN_PATH, KernelClient
from .link_monitor import record_link_stalls
from .local_cluster import LocalCluster, mount_tmpfs
from .network import Network
from .operations import COMMAND_EPISODES, OperationError, Operator
from .optional_mutations import check_mutations
from .overload_episodes import OverloadEpisodes
from .random_episodes import RANDOM_EPISODES, RandomEpisodes
from .record import EXPIRY_BOUND, Budget, Record
from .recovery_episodes import RECOVERY_EPISODES, RecoveryEpisodes
from .router import Router
from .rule_pushes import RulePusher
from .scripted_episodes import SCRIPTED_EPISODES, ScriptedEpisodes, compute_missed_count
from .session_files import CHURN_BATCH_COUNT, Churn
from .site_episodes import SINGLE_NODE_EPISODES, SITE_EPISODES, SiteEpisodes
from .site_network import SiteNetwork
from .source_limits import SourceLimitClients
from .tenant_markers import EditMarkers
from .tenant_readers import TenantReaders
from .tenant_record import MARKED_SERVERS, MARKER_COUNT
from .tenant_writers import TenantWriters
from .traffic import DISTANT_PLAYER_FACTOR, Traffic

EPISODES = SCRIPTED_EPISODES + RECOVERY_EPISODES + RANDOM_EPISODES + COMMAND_EPISODES
EPISODE_GROUPS = {
    "scripted": SCRIPTED_EPISODES,
    "recovery": RECOVERY_EPISODES,
    "random": RANDOM_EPISODES + COMMAND_EPISODES,
    "sites": SITE_EPISODES,
}


class LocalEpisodes(OverloadEpisodes, RandomEpisodes, RecoveryEpisodes, ScriptedEpisodes, SiteEpisodes):
    """Runs any of EPISODES and SITE_EPISODES."""


class Worker:
    """Runs `function` in a forked process until it is told to stop, and returns its result."""

    def __init__(self, function: Callable[[Event], Any]) -> None:
        self.stop = multiprocessing.Event()
        self.reader, writer = multiprocessing.Pipe(duplex=False)
        self.process = multiprocessing.Process(target=lambda: writer.send(function(self.stop)), daemon=True)
        self.process.start()
        atexit.register(self.process.kill)  # After an error, its threads would outlast a SIGTERM.
        writer.close()

    def collect_result(self) -> Any:
        self.stop.set()
        return self.reader.recv()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/independent/run", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=360, help="seconds of faults; 0 runs each episode once")
    parser.add_argument(
        "--episodes",
        nargs="*",
        choices=[*EPISODES, *SITE_EPISODES, *EPISODE_GROUPS],
        metavar="NAME",
        help=f"default: all of {EPISODES}, or with --sites {SITE_EPISODES + SINGLE_NODE_EPISODES}; "
        f"the groups are {list(EPISODE_GROUPS)}",
    )
    parser.add_argument("--tenants", action="store_true", help="tokens and edits instead of the numbered pushes")
    parser.add_argument("--bfd-interval", type=int, choices=(20, 300), default=20, help="the router's, in milliseconds")
    parser.add_argument("--background-sessions", type=int, default=100_000, help="imported first; at least 1,000")
    parser.add_argument("--imports-per-second", type=int, default=2000, help="sessions that soon expire again")
    parser.add_argument("--joins-per-second", type=int, default=150)
    parser.add_argument(
        "--flood-packets-per-second", type=int, default=20_000, help="flood.EXTRA_TARGETS add 6/13 of it"
    )
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[2] / "build/seawall")
    parser.add_argument("--output-directory", type=Path, help="a new directory for the logs and the record")
    group = parser.add_argument_group("on one machine")
    group.add_argument("--sites", action="store_true", help="three sites, with round trips of up to 60 ms")
    group.add_argument("--trackers", type=int, choices=(3, 6), default=6, help="with --sites; 3 suit only its group")
    group.add_argument("--filters", type=int, help="default: 4, or 6 with --sites")
    group.add_argument("--workers", type=int, default=1)
    group.add_argument("--memory-disks", action="store_true", help="keep the nodes' data directories on a tmpfs")
    group.add_argument("--other-binary", type=Path, help="upgrade_nodes goes to this build and back")
    group = parser.add_argument_group("on separate machines")
    group.add_argument("--cluster", type=Path, help="the directory of a new, running cluster that has this router")
    group.add_argument("--fault-log", type=Path, help="with --check-only: the faults that were injected from outside")
    parser.add_argument("--check-only", type=Path, metavar="RECORD", help="evaluate a record.pickle of your own again")
    parser.add_argument("--mutate", action="store_true", help="with --check-only: applies optional_mutations.py")
    arguments = parser.parse_args()
    arguments.filters = arguments.filters or (6 if arguments.sites else 4)
    local_episodes = SITE_EPISODES + SINGLE_NODE_EPISODES if arguments.sites else EPISODES
    available_episodes = COMMAND_EPISODES if arguments.cluster else local_episodes
    if arguments.episodes is None:
        arguments.episodes = available_episodes
    arguments.episodes = [name for group in arguments.episodes for name in EPISODE_GROUPS.get(group, [group])]
    if not set(arguments.episodes) <= set(available_episodes):
        parser.error(f"with these options, --episodes must be among {available_episodes}")
    if not (arguments.episodes or arguments.cluster):
        parser.error("--episodes needs at least one name without --cluster")
    if arguments.background_sessions < 1000:
        parser.error(f"--background-sessions is {arguments.background_sessions}, expected at least 1000")
    if (arguments.fault_log or arguments.mutate) and not arguments.check_only:
        parser.error("--fault-log and --mutate need --check-only")
    return arguments


def compute_max_sessions(arguments: argparse.Namespace) -> int:
    """Returns the capacity at which only fill_table takes the table to 95%."""
    player_count = (1 + DISTANT_PLAYER_FACTOR) * arguments.joins_per_second * (arguments.duration + 300) / 2
    transient_count = CHURN_BATCH_COUNT * arguments.imports_per_second
    if "resume_without_quorum" in arguments.episodes:  # Its sessions must not take the table to 90%.
        transient_count += int(1.1 * compute_missed_count(arguments.background_sessions))
    marker_count = len(MARKED_SERVERS) * MARKER_COUNT if arguments.tenants else 0
    return int((arguments.background_sessions + transient_count + player_count + marker_count) / 0.94)


def record_traffic(
    traffic: Traffic, markers: EditMarkers | None, joins_per_second: int, stop: Event
) -> tuple[Any, ...]:
    wire = traffic.wire
    client = KernelClient(wire)
    if Path(TUN_PATH).exists():
        client.start_connecting()
    AttackedPlayers(traffic).start_tasks()
    if markers:
        wire.start_task(markers.probe_filters(wire))
        SourceLimitClients(traffic).start_tasks()
    traffic.run_until(stop, joins_per_second)
    return traffic.flows, wire.packets, wire.flood_packets, list(client.connections), wire.get_drop_count()


def run_faults(operator: Operator, arguments: argparse.Namespace) -> None:
    time.sleep(3)
    if arguments.cluster:
        operator.run_episodes(arguments.episodes, 0)
        print(f"Inject faults now, until Unix time {time.time() + arguments.duration:.0f}", flush=True)
        time.sleep(arguments.duration)
    else:
        operator.run_episodes(arguments.episodes, arguments.duration)
    time.sleep(EXPIRY_BOUND + 2)
    operator.wait_until_all_ready()


def run_workload(operator: Operator, arguments: argparse.Namespace) -> None:
    router, cluster, record, seed = operator.router, operator.cluster, operator.record, arguments.seed
    pusher, churn = RulePusher(cluster, seed, record), Churn(cluster, arguments.imports_per_second)
    writers = TenantWriters(pusher, seed) if arguments.tenants else None
    operator.wait_until_all_ready()
    if (push := pusher.push_first_set()).outcome != "accepted":
        raise OperationError(f"the first push failed: {push}")
    operator.import_background_sessions()
    if writers:
        writers.create_tenants()
    time.sleep(1.5)
    operator.wait_until_all_ready()
    record.start, record.unix_offset = time.monotonic(), time.time() - time.monotonic()
    print(f"Time 0 is {datetime.now(UTC):%H:%M:%S.%f} UTC in the logs of {cluster.directory}", flush=True)
    markers = writers.markers if writers else None
    traffic = Worker(
        lambda stop: record_traffic(
            Traffic(router, pusher, churn, record, seed), markers, arguments.joins_per_second, stop
        )
    )
    budgets = list(Budget)
    flood = Worker(lambda stop: send_flood(router, budgets, arguments.flood_packets_per_second, seed, stop))
    monitor, importer = Worker(cluster.record_statuses), Worker(churn.run_until)
    tenants = Worker(TenantReaders(writers).run_until) if writers else None
    stop_pushing = threading.Event()
    push_thread = threading.Thread(
        target=pusher.run_until, args=(stop_pushing, operator.only_stale_pushes), daemon=True
    )
    if not tenants:
        push_thread.start()
    try:
        run_faults(operator, arguments)
    except OperationError as error:
        operator.record_operation(False, str(error))
    stop_pushing.set()
    record.end = time.monotonic()
    record.flood_sent_count = flood.collect_result()
    result = traffic.collect_result()
    record.flows, record.packets, record.flood_packets, record.connections, record.recorder_drop_count = result
    record.statuses, record.churn_session_count = monitor.collect_result(), importer.collect_result()
    if tenants:
        record.tenants = tenants.collect_result()
    else:
        push_thread.join()
    record.pushes = pusher.pushes
    operator.export_tables()


def create_network(directory: Path, arguments: argparse.Namespace) -> Network:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("The check needs its own network namespace; start it with tests/independent/run.")
    counts = {"tracker": arguments.trackers if arguments.sites else 3, "filter": arguments.filters}
    names = [f"{role}-{index + 1}" for role, count in counts.items() for index in range(count)]
    return (SiteNetwork if arguments.sites else Network)(directory, names)


def record_run(arguments: argparse.Namespace, directory: Path) -> Record:
    with ExitStack() as cleanup:
        # Copies, so that a build during the run changes nothing.
        sources = (arguments.binary, arguments.other_binary or arguments.binary)
        binaries = [Path(shutil.copy(source, directory / f"seawall-{index}")) for index, source in enumerate(sources)]
        for binary in binaries:
            cleanup.callback(binary.unlink)
        if arguments.cluster:
            cluster = Cluster(arguments.cluster.resolve(), binaries[0])
            if cluster.max_sessions < (minimum := compute_max_sessions(arguments)):
                sys.exit(f"max_sessions is {cluster.max_sessions}, but this workload needs {minimum}.")
        else:
            network = create_network(directory / "namespaces", arguments)
            settings = (binaries[0], network, arguments.workers, compute_max_sessions(arguments))
            foreign_cluster = LocalCluster(directory / "foreign", *settings)
            cleanup.callback(foreign_cluster.kill_all_nodes)
            if "start_foreign_node" in arguments.episodes:
                foreign_cluster.write_foreign_disks()
            cluster = LocalCluster(directory / "cluster", *settings)
            cleanup.callback(cluster.kill_all_nodes)
            if arguments.memory_disks:
                mount_tmpfs(cluster.directory / "data")
        record = Record(cluster.filters, cluster.trackers, arguments.background_sessions, cluster.max_sessions)
        record.sites = {node.name: node.site for node in cluster.nodes.values() if node.site}
        record.nonvoting_trackers = [name for name in cluster.trackers if name not in cluster.voters]
        router = Router(cluster, arguments.bfd_interval)
        router_worker = Worker(router.run_until)
        if arguments.cluster:
            hosts = [node.peer_endpoint[0] for node in cluster.nodes.values()]
            link_monitor = Worker(lambda stop: record_link_stalls(hosts, stop))
            run_workload(Operator(router, record, arguments.seed), arguments)
            record.recorder_stalls += link_monitor.collect_result()
        else:
            injector = LocalEpisodes(router, record, arguments.seed, binaries, foreign_cluster)
            relay = Worker(network.relay_packets) if isinstance(network, SiteNetwork) else None
            injector.start_nodes()
            run_workload(injector, arguments)
            injector.mark_warm_restarts()
            record.recorder_stalls += relay.collect_result() if relay else []
        record.health_changes, router_stalls, record.bfd_detection_time = router_worker.collect_result()
        record.recorder_stalls += router_stalls
    return record


def main() -> int:
    arguments = parse_arguments()
    gc.disable()  # Collections of millions of packet records would stall the recorder.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if arguments.check_only:
        directory = arguments.check_only.parent
        record = pickle.loads(arguments.check_only.read_bytes())
        try:
            add_external_faults(record, read_fault_log(arguments.fault_log, record) if arguments.fault_log else [])
        except (OSError, ValueError) as error:
            sys.exit(str(error))
        if arguments.mutate:
            return 0 if check_mutations(record) else 1
    else:
        directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="seawall-independent-"))).resolve()
        directory.mkdir(parents=True, exist_ok=True)
        record = record_run(arguments, directory)
        (directory / "record.pickle").write_bytes(pickle.dumps(record))
        if arguments.cluster:
            print(f"Not evaluated yet. Run with --check-only {directory}/record.pickle --fault-log FILE.")
            return 0
    verdict = check_record(record)
    (directory / "excused.txt").write_text(verdict.format_excused_packets(record))
    print(f"Each excused packet is listed in {directory}/excused.txt\n{verdict.format_text(record)}")
    return 0 if verdict.get_outcome() == "PASSED" else 1


if __name__ == "__main__":
    sys.exit(main())

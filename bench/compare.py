"""Measures the roofline, Seawall and the peer (nftables, conntrack and conntrackd) in one run.

The cases take turns, so that a change in the machine's load affects all alike. All but `--only batched` needs root.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from conntrackd_peer import measure_replication
from lab_runner import BUILD_DIRECTORY
from summary import WORKER_COUNTS, Case, print_summary
from testbed import configure_peer, create_namespace, create_receiver, raise_conntrack_limits, run_shell

PACKET_RATE = BUILD_DIRECTORY / "packet-rate"
GROUPS = ("batched", "per-packet", "replication")
MIXES: dict[str, dict[str, int]] = {"flood-heavy": {"player_percent": 10}, "player-heavy": {"player_percent": 90}}


def list_batched_cases() -> list[Case]:
    """Cases that the summary compares are neighbours."""
    cases: list[Case] = []
    core_count = len(os.sched_getaffinity(0))
    for name, mix in MIXES.items():
        variants: dict[str, Case] = {
            ": roofline": {"loop": "roofline"},
            ": filter": {"loop": "filter"},
            ", half-full table: filter": {"is_table_half_full": True},
            ": shedding": {"loop": "shedding"},
            **({", one server: filter": {"target_count": 1}} if name == "flood-heavy" else {}),
            **{f", {count} workers: filter": {"worker_count": count} for count in WORKER_COUNTS},
            ", 8 workers: roofline": {"loop": "roofline", "worker_count": 8},
            ", IPv4: filter": {"ipv6_percent": 0},
            ", IPv6: filter": {"ipv6_percent": 100},
            ", 1,000 B, 2 workers: roofline": {"loop": "roofline", "datagram_size": 1022, "worker_count": 2},
            ", 1,000 B, 2 workers: filter": {"datagram_size": 1022, "worker_count": 2},
        }
        cases += [
            {"name": f"batched {name}{suffix}", **mix, **variant}
            for suffix, variant in variants.items()
            if 2 * variant.get("worker_count", 1) <= core_count
        ]
    for loop in ("roofline", "filter", "shedding"):
        cases.append({"name": f"batched novagrid: {loop}", "loop": loop, "player_percent": 10, "attack": "novagrid"})
    cases.append({"name": "batched mirror intake", "loop": "mirror", "player_percent": 100})
    if core_count >= 6:  # Three trackers that exchange summaries.
        for name, mix in MIXES.items():
            cases.append({"name": f"batched mirror intake, {name}", "loop": "mirror", "worker_count": 3, **mix})
    return cases


def prepare_per_packet_cases(cleanup: ExitStack, session_count: int) -> list[Case]:
    sender = create_namespace(cleanup, "sender")
    seawall, peer = create_receiver(cleanup, sender, "seawall"), create_receiver(cleanup, sender, "peer")
    configure_peer(str(peer["network_namespace"]))
    print(f"Loading {session_count:,} conntrack entries", file=sys.stderr)
    run_shell(f"'{PACKET_RATE}' --sessions={session_count} load-conntrack", str(peer["network_namespace"]))
    systems: dict[str, Case] = {
        "peer": {"loop": "kernel", "path": "sockets", "session_count": session_count, **peer},
        "filter, sockets": {"path": "sockets", **seawall},
        "filter, AF_XDP": {"path": "xdp", **seawall},
        "filter, routed": {"path": "routed", **seawall},
        "roofline, AF_XDP": {"loop": "roofline", "path": "xdp", **seawall},
    }
    traffic = {"attack": "udp", "ipv6_percent": 0, "is_udp_only": True}
    cases: list[Case] = [
        {"name": f"per-packet {action}: {name}", "player_percent": percent, **traffic, **system}
        for action, percent in (("drop", 0), ("forward", 100))
        for name, system in systems.items()
    ]
    for name, mix in MIXES.items():
        cases += [{"name": f"per-packet {name}: {key}", **mix, **systems[key]} for key in systems if "filter" in key]
    return cases


def measure_cases(cases: list[Case], options: argparse.Namespace) -> list[Case]:
    command = [str(PACKET_RATE), f"--sessions={options.sessions}", "measure", json.dumps(cases * options.repeats)]
    command += [f"--milliseconds={options.milliseconds}", f"--capacity={options.capacity}"]
    results = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout or ():
            results.append(json.loads(line))
            print(f"{len(results)}/{len(cases) * options.repeats} {results[-1]['name']}", file=sys.stderr)
    if process.returncode != 0:
        sys.exit(f"packet-rate exited with {process.returncode}")
    return results


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/run", description=__doc__)
    parser.add_argument("--only", choices=GROUPS, action="append", help="a group of cases; repeats")
    parser.add_argument("--match", default="", help="a regular expression that selects packet cases by name")
    parser.add_argument("--sessions", type=int, default=25_000_000, help="in Seawall's table")
    parser.add_argument("--peer-sessions", type=int, default=5_000_000, help="25 million need 13 GB and 2 minutes more")
    parser.add_argument("--capacity", type=int, default=0, help="of Seawall's table (default: full)")
    parser.add_argument("--replicated-sessions", type=int, default=150_000, help="for conntrackd")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--milliseconds", type=int, default=400, help="of each packet case")
    parser.add_argument("--report", type=Path, help="write every run as JSON")
    options = parser.parse_args()
    options.peer_sessions = min(options.peer_sessions, options.sessions)
    options.only = set(options.only or GROUPS)
    if options.only != {"batched"} and os.geteuid() != 0:
        parser.error("the peer and AF_XDP need root; use sudo, or --only batched")
    return options


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the clean-up runs.
    results: list[Case] = []
    replication = []
    with ExitStack() as cleanup:
        if "per-packet" in options.only:
            raise_conntrack_limits(cleanup, options.peer_sessions)
        if "replication" in options.only:
            raise_conntrack_limits(cleanup, 2 * options.replicated_sessions)
            print("Measuring conntrackd", file=sys.stderr)
            replication = [
                measure_replication(PACKET_RATE, options.replicated_sessions) for _ in range(options.repeats)
            ]
        cases = list_batched_cases() if "batched" in options.only else []
        if "per-packet" in options.only:
            cases += prepare_per_packet_cases(cleanup, options.peer_sessions)
        if cases := [case for case in cases if re.search(options.match, case["name"])]:
            results = measure_cases(cases, options)
    print_summary(results, replication)
    if options.report:
        options.report.write_text(json.dumps({"format_version": 1, "packets": results, "conntrackd": replication}))
    sys.exit(any("error" in result for result in results))


if __name__ == "__main__":
    main()

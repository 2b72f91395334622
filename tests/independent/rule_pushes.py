"""Pushes valid, invalid, stale and conflicting rule sets, and rolls back, without regard to the faults in progress."""

import json
import multiprocessing
import random
import re
import threading
import time
from ipaddress import ip_address

from . import frames
from .cluster import Cluster
from .flood import FRAGMENT_SESSION
from .record import (
    BUDGET_RATE,
    SERVER_SESSION_LIMIT,
    SESSION_PACKETS_PER_SECOND,
    SHORT_TIMEOUT,
    WEAK_SESSION_QUOTA,
    Budget,
    Push,
    Record,
)

SERVICES = [
    f"{protocol}/{port + offset}{profile}@{timeout_class}"
    for protocol, port, profile in (
        ("tcp", frames.TCP_PORT, ""),
        ("udp", frames.ECHO_PORT, ":echo"),
        ("udp", frames.GENERIC_PORT, ""),
    )
    for offset, timeout_class in enumerate(("short", "long"))
]
COMMON_TABLES = f"""
timeouts.short = "{SHORT_TIMEOUT:.0f}s"
timeouts.long = "24h"
limits.flooded.flows_per_second = {Budget.TCP_FLOWS.get_rate()}
limits.flooded.out_of_state_packets_per_second = {Budget.OUT_OF_STATE.get_rate()}
limits.flooded.query_packets_per_second = {Budget.QUERY.get_rate()}
limits.flooded.reply_packets_per_second = {Budget.REPLY.get_rate()}
limits.flooded.icmp_packets_per_second = {Budget.ICMP.get_rate()}
limits.flooded.fragment_packets_per_second = {Budget.FRAGMENT.get_rate()}
limits.packets = {{ packets_per_second = {Budget.PACKETS.get_rate()}, no_quorum_packets_per_second = 0 }}
limits.capped = {{ session_packets_per_second = {SESSION_PACKETS_PER_SECOND}, session_cap = "all" }}
limits.uncapped = {{ session_packets_per_second = {SESSION_PACKETS_PER_SECOND}, weak_packets_per_second = 1 }}
limits.ranked = {{ flows_per_second = {16 * BUDGET_RATE}, fragment_packets_per_second = {16 * BUDGET_RATE} }}
limits.no-quota = {{ flows_per_second = {BUDGET_RATE}, max_weak_sessions = 0 }}
limits.wildcard.flows_per_second = {BUDGET_RATE}
limits.challenging.flows_per_second = 4
limits.default.max_weak_sessions = 100000
limits.weak.max_weak_sessions = {WEAK_SESSION_QUOTA}
limits.limited.max_sessions = {SERVER_SESSION_LIMIT}
limits.low-budget.packets_per_second = 24
profiles.echo.server_tokens = [{{ prefix = "'{frames.ECHO_CHALLENGE.decode()}'", offset = 5, length = 8 }}]
profiles.echo.remote_tokens = [{{ prefix = "'{frames.ECHO_RESPONSE.decode()}'", offset = 5, length = 8 }}]
profiles.echo.queries = ["'{frames.QUERY.decode()}'"]
protected = [
  {{ prefix = "{frames.IPV4_PREFIX}", services = {SERVICES} }},
  {{ prefix = "{frames.IPV6_PREFIX}", services = {SERVICES} }},
  {{ prefix = "{frames.BACKGROUND_PREFIX}" }},
  {{ prefix = "{frames.BACKGROUND_IPV6_PREFIX}" }},
  {{ prefix = "{frames.TRANSIENT_PREFIX}", services = "udp/{frames.GENERIC_PORT + 1}@short" }},
  {{ prefix = "{frames.OBSERVE_PREFIX}", mode = "observe" }},
  {{ prefix = "{frames.BYPASS_PREFIX}", mode = "bypass" }},
]
server = [
  {{ address = "{ip_address(frames.CHALLENGING_SERVER)}", services = {SERVICES}, limits = "challenging" }},
  {{ address = "{ip_address(frames.RANKED_SERVER)}", services = {SERVICES}, limits = "ranked" }},
  {{ address = "{ip_address(frames.WILDCARD_SERVER)}", services = "udp/*", limits = "wildcard" }},
  {{ address = "{ip_address(frames.NO_QUOTA_SERVER)}", services = {SERVICES}, limits = "no-quota" }},
  {{ address = "{ip_address(frames.LIMITED_SERVER)}", services = {SERVICES}, limits = "limited" }},
  {{ address = "{ip_address(frames.LOW_BUDGET_SERVER)}", services = {SERVICES}, limits = "low-budget" }},
  {{ address = "{ip_address(frames.FLOODED_SERVER)}", services = {SERVICES}, limits = "flooded" }},
  {{ address = "{ip_address(frames.WEAK_QUOTA_SERVER)}", services = {SERVICES}, limits = "weak" }},
  {{ address = "{ip_address(frames.PACKET_SERVER)}", services = {SERVICES}, limits = "packets" }},
  {{ address = "{ip_address(frames.CAPPED_SERVER)}", services = {SERVICES}, limits = "capped" }},
  {{ address = "{ip_address(frames.UNCAPPED_SERVER)}", services = {SERVICES}, limits = "uncapped" }},
  {{ address = "{ip_address(FRAGMENT_SESSION.server)}", services = [], limits = "flooded" }},
]
"""
RANKED_ADMISSION_LIMITS = f"""
limits.flooded.syn_ack_packets_per_second = {BUDGET_RATE}
limits.challenging.challenges_per_second = {BUDGET_RATE}
"""


def format_rules(version: int, push_index: int, settings: str, is_valid: bool = True) -> str:
    """Returns a rule set that allows the marker port of `push_index`. Its size and order vary with `push_index`."""
    generator = random.Random(push_index)
    rules = [
        f'action = "deny"\nttl = {frames.PROBE_TTL}',
        f'action = "block"\nttl = {frames.BLOCKED_TTL}',
        f'name = "limited"\naction = "allow"\nprotocol = "udp"\ndestination_port = {frames.RATE_LIMITED_PORT}\n'
        f'packets_per_second = {Budget.RULE.get_rate()}\nper = "site"',
    ]
    for port in (frames.ALLOWED_PORT, frames.FIRST_MARKER_PORT + push_index):
        rules.append(f'action = "allow"\nprotocol = "udp"\ndestination_port = {port}')
    for index in range(generator.choice((0, 10, 200))):
        rules.append(f'action = "block"\nsource = "203.0.113.{index}"')
    generator.shuffle(rules)
    if not is_valid:
        rules.append('action = "deny"\nsource = "@undefined-list"')
    header = f"version = {version}\n{settings}{COMMON_TABLES}"
    return header + "".join(f"[[rule]]\n{rule}\n" for rule in rules)


class RulePusher:
    def __init__(self, cluster: Cluster, seed: int, record: Record) -> None:
        self.cluster, self.settings = cluster, f'timeouts.custom1 = "{record.get_filler_timeout()}s"'
        self.settings += RANKED_ADMISSION_LIMITS
        self.extra_rules = ""
        self.generator = random.Random(f"rules {seed}")
        self.pushes: list[Push] = []
        # The traffic process reads these to choose its markers.
        self.push_count = multiprocessing.RawValue("i", 0)
        self.accepted_marker = multiprocessing.RawValue("i", 0)

    def get_accepted_pushes(self) -> list[Push]:
        return sorted((push for push in self.pushes if push.outcome == "accepted"), key=lambda push: push.version)

    def send_push(self, push: Push) -> None:
        text = format_rules(push.version, push.marker, self.settings, push.intent != "invalid") + self.extra_rules
        if push.node:
            path = "/v1/rules"
            if push.intent == "rollback":
                query = f"version={self.pushes[push.marker].version}&expected_version={push.version - 1}"
                path, text = f"/v1/rules/rollback?{query}", ""
            code, push.detail = self.cluster.send_request(push.node, path, text, timeout=30)
            push.reported_version = json.loads(push.detail)["version"] if code == 200 else None
            outcome = "accepted" if code == 200 else "refused" if code in (400, 404, 409) else "unknown"
        else:
            file_path = self.cluster.directory / f"push-{push.marker}.toml"
            file_path.write_text(text)
            result = self.cluster.run_command("rules", "push", file_path)
            outcome, push.detail = "accepted" if result.returncode == 0 else "unknown", result.stdout
            if match := re.search(r"Version (\d+) is active", result.stdout):
                push.reported_version = int(match[1])
            file_path.unlink()
        push.end, push.outcome = time.monotonic(), outcome
        if outcome == "accepted":
            self.accepted_marker.value = self.get_accepted_pushes()[-1].marker

    def start_push(self, version: int, intent: str, marker: int | None = None) -> threading.Thread:
        """Sends to a random node's admin API, or with the command. Only a rollback has the `marker` of another push."""
        node = self.generator.choice([*self.cluster.nodes, *([None, None] if marker is None else [])])
        push = Push(version, len(self.pushes) if marker is None else marker, intent, time.monotonic(), node=node)
        self.pushes.append(push)
        self.push_count.value = len(self.pushes)
        thread = threading.Thread(target=self.send_push, args=(push,))
        thread.start()
        return thread

    def push_first_set(self) -> Push:
        """Replaces initial-rules.toml."""
        self.start_push(2, "valid").join()
        return self.pushes[0]

    def run_until(self, stop: threading.Event, only_stale_pushes: threading.Event) -> None:
        threads = []
        while not stop.wait(self.generator.uniform(0.05, 0.9)):
            intent = self.generator.choices(("valid", "conflict", "invalid", "stale", "rollback"), (4, 2, 1, 1, 1))[0]
            *earlier, newest = self.get_accepted_pushes()
            markers = [push.marker for push in earlier[-5:] if push.intent == "valid" and push.marker != newest.marker]
            if intent == "stale" or only_stale_pushes.is_set():
                threads.append(self.start_push(max(1, newest.version - self.generator.randrange(3)), "stale"))
            elif intent != "rollback":
                version = max(push.version for push in self.pushes) + 1
                for push_intent in ("valid", "valid") if intent == "conflict" else (intent,):
                    threads.append(self.start_push(version, push_intent))
            elif markers:
                threads.append(self.start_push(newest.version + 1, intent, self.generator.choice(markers)))
        for thread in threads:
            thread.join()
        self.push_final_sets()

    def push_final_sets(self) -> None:
        """Sends pushes without a competitor, so that the checks of their intents have a sample in every run."""
        version = max(push.version for push in self.pushes) + 1
        marker = len(self.pushes)
        self.start_push(version, "valid").join()
        self.start_push(version + 1, "valid").join()
        self.start_push(version + 2, "rollback", marker).join()
        self.start_push(version + 3, "invalid").join()

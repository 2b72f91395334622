"""Changes to the record of a correct run, each of which breaks the promise of one check."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from ipaddress import ip_address
from math import inf

from .cases import CASES
from .frames import LOW_BUDGET_SERVER
from .history import History
from .record import (
    EXPIRY_BOUND,
    SERVICE_BUDGETS,
    SESSION_PACKETS_PER_SECOND,
    SHORT_TIMEOUT,
    Budget,
    Connection,
    Episode,
    Fault,
    FloodPacket,
    Flow,
    FlowKind,
    Health,
    Packet,
    PacketKind,
    Push,
    Record,
)
from .session_checks import RATE_CAP_SUFFIXES


def find_packets(record: Record, kind: PacketKind) -> list[Packet]:
    return [packet for packet in record.packets if packet.kind == kind]


def find_probes(record: Record, kind: FlowKind) -> Iterator[tuple[float, Packet]]:
    """Yields each probe of the flows of `kind`, with the time since its flow's proof."""
    for packet in find_packets(record, PacketKind.PROBE):
        if record.flows[packet.subject].kind == kind:
            yield packet.send_start - record.flows[packet.subject].proof_time, packet


def set_forwarded(packets: list[Packet], is_forwarded: bool) -> None:
    for packet in packets:
        packet.receive_count, packet.receive_time = (1, packet.send_end) if is_forwarded else (0, inf)


def drop_player_probes(record: Record, age_min: float, age_max: float) -> None:
    set_forwarded([packet for age, packet in find_probes(record, FlowKind.PLAYER) if age_min < age < age_max], False)


def forward_probes(record: Record, kind: FlowKind) -> None:
    set_forwarded([packet for _, packet in find_probes(record, kind)], True)


def lose_one_imported_session_in_a_hundred(record: Record) -> None:
    set_forwarded([packet for _, packet in find_probes(record, FlowKind.IMPORTED)][::100], False)


def duplicate_packet(record: Record) -> None:
    next(packet for packet in record.packets if packet.receive_count).receive_count = 2


def change_packet(record: Record) -> None:
    next(packet for packet in record.packets if packet.receive_count).is_changed = True


def invert_cases(record: Record, check: str) -> None:
    for packet in find_packets(record, PacketKind.CASE):
        if (case := CASES[packet.subject]).check == check:
            set_forwarded([packet], not case.is_forwarded)


def drop_probes_during_drain(record: Record) -> None:
    converging = History(record).converging
    probes = find_packets(record, PacketKind.PROBE)
    set_forwarded([p for p in probes if converging[p.node].covers(p.send_start, p.send_end)], False)


def withdraw_filter(record: Record, time: float, health: Health) -> None:
    changes = ((time - 1e-4, Health.READY), (time, health), (time + 1e-4, Health.READY))
    record.health_changes += [(change_time, record.filters[0], value) for change_time, value in changes]
    record.health_changes.sort(key=lambda change: change[0])


def drop_probes_at_capping_server(record: Record) -> None:
    for flow in record.flows:
        if flow.kind == FlowKind.PLAYER:
            flow.description += RATE_CAP_SUFFIXES[0]
    drop_player_probes(record, 1, inf)


def forward_above_cap(record: Record) -> None:
    times = [record.end - 2 + index * 1e-4 for index in range(10 * SESSION_PACKETS_PER_SECOND)]
    record.packets += [Packet(PacketKind.PROBE, len(record.flows), record.filters[0], t, t, t, 1) for t in times]
    record.flows.append(Flow(FlowKind.CAPPED, "a capped flow", SHORT_TIMEOUT, times[0]))


def reuse_version_in_rollback(record: Record) -> None:
    record.pushes.append(Push(9999, 0, "rollback", record.end, record.end, "accepted", reported_version=2))


def fail_valid_push(record: Record) -> None:
    record.pushes.append(Push(9999, len(record.pushes), "valid", record.end - 1, record.end - 0.9))


def fail_challenge(record: Record) -> None:
    start = record.end - 2
    record.connections.append(
        Connection(start, start + 1, syn_times=[start], challenge_time=start, delivery_time=start)
    )


def refuse_answered_syn(record: Record) -> None:
    """The recorder was late too, which does not excuse the refusal."""
    start = record.end - 2
    times = {"challenge_time": start + 0.01, "answer_time": start + 0.86, "delivery_time": start + 0.85}
    record.connections.append(Connection(start, start + 0.9, False, [start, start + 0.87], **times))


def replace_exported_session(record: Record) -> None:
    record.exports[0].background_checksum += 1


def export_half_open_flow(record: Record) -> None:
    flow = next(flow for flow in record.flows if flow.kind == FlowKind.HALF_OPEN)
    record.exports[0].flow_descriptions.append(flow.description)


def pause_establishment(record: Record) -> None:
    start = record.faults[0].start
    set_forwarded([p for _, p in find_probes(record, FlowKind.PLAYER) if start < p.send_start < start + 0.9], False)


def change_digest(record: Record) -> None:
    status = next(status for status in record.statuses if status.is_verified)
    record.statuses[-1].table_version, record.statuses[-1].table_digest = status.table_version, "0"


def serve_unverified(record: Record) -> None:
    next(s for s in record.statuses if s.node in record.filters and s.state == "ready").is_verified = False


def serve_unverified_after_restart(record: Record) -> None:
    fault = next(fault for fault in record.faults if fault.kind == "kill" and fault.node in record.filters)
    status = next(s for s in record.statuses if s.node == fault.node and s.request_time > fault.end)
    status.state, status.is_verified, status.session_count = "degraded", False, record.background_count


def reload_without_sessions(record: Record) -> None:
    status = next(s for s in reversed(record.statuses) if s.node in record.filters)
    status.state, status.is_verified, status.session_count = "degraded", False, record.background_count - 1


def run_first_rule_set_again(record: Record) -> None:
    record.pushes = [replace(push, marker=-1) if push.intent == "rollback" else push for push in record.pushes]
    for packet in find_packets(record, PacketKind.MARKER)[-1000:]:
        packet.subject = 0


def refuse_running_push(record: Record) -> None:
    next(
        push for push in record.pushes[1:] if push.outcome == "accepted" and push.intent == "valid"
    ).outcome = "refused"


def accept_second_content(record: Record) -> None:
    record.pushes.append(Push(2, len(record.pushes), "valid", record.start, record.start, "accepted"))


def report_full_table(record: Record) -> None:
    record.fill_periods.append((record.start, record.end))
    for status in record.statuses:
        status.session_count, status.under_pressure = record.max_sessions, False


def evict_sessions(record: Record) -> None:
    report_full_table(record)
    lose_one_imported_session_in_a_hundred(record)


def refuse_without_pressure(record: Record) -> None:
    report_full_table(record)
    drop_player_probes(record, 0, inf)


def exceed_budget(record: Record, budget: Budget) -> None:
    record.flood_packets += [FloodPacket(record.start + 1, record.start + 1.1, budget)] * (2 * budget.get_rate() + 1)


def set_service_rates(record: Record, rates: tuple[int, int, int]) -> None:
    """Replaces the flood that passed by one with `rates` packets per second at the three flooded services."""
    record.flood_packets = [
        FloodPacket(record.start + index / rate, record.start + index / rate, budget)
        for budget, rate in zip(SERVICE_BUDGETS, rates, strict=True)
        for index in range(int(rate * (record.end - record.start)))
    ]


def burst_each_service(record: Record) -> None:
    """Each service passes half of its own burst when the flood begins."""
    for budget in SERVICE_BUDGETS:
        record.flood_packets += [FloodPacket(record.start, record.start + 0.1, budget)] * (budget.get_rate() // 2)


def remove_players_from_export(record: Record) -> None:
    del record.exports[0].flow_descriptions[::2]


def delay_joins_with_full_disk(record: Record) -> None:
    record.faults.append(Fault("full_disk", record.trackers[0], record.start, record.end))
    drop_player_probes(record, 0, 0.3)


def delay_joins_with_dead_mirror(record: Record) -> None:
    record.faults.append(Fault("dead_mirror", record.trackers[0], record.end - 8, record.end))
    record.episodes.append(Episode("cut_mirror", record.end - 8, record.end))
    drop_player_probes(record, 0, 0.3)


def withdraw_every_filter(record: Record) -> None:
    record.health_changes += [(record.end - 1, node, Health.DOWN) for node in record.filters]


def stop_last_filter(record: Record) -> None:
    episode = next(episode for episode in record.episodes if episode.name == "drain_until_refused")
    record.health_changes += [(episode.end, node, Health.DOWN) for node in record.filters]
    record.health_changes.sort(key=lambda change: change[0])


def use_foreign_node(record: Record) -> None:
    episode = next(episode for episode in record.episodes if episode.name == "lose_quorum")
    episode.name = "start_foreign_node"
    fault = next(fault for fault in record.faults if fault.start >= episode.start)
    record.health_changes.append((fault.end - 0.1, fault.node, Health.DEGRADED))
    record.health_changes.sort(key=lambda change: change[0])


def drop_data_without_quorum(record: Record) -> None:
    time = History(record).without_quorum.ends[-1] - 0.2
    for node in record.filters:
        record.packets.append(Packet(PacketKind.DATA, len(record.flows), node, time, time, time, 1))
        record.packets.append(Packet(PacketKind.DATA, len(record.flows), node, time + 0.1, time + 0.1))
    description = f"udp,192.0.2.1,1,{ip_address(LOW_BUDGET_SERVER)},1"
    record.flows.append(Flow(FlowKind.CONTINUOUS, description, SHORT_TIMEOUT, time))


def drop_probes(record: Record, kind: FlowKind) -> None:
    set_forwarded([packet for _, packet in find_probes(record, kind)], False)


def drop_some_packets(record: Record, kind: FlowKind) -> None:
    set_forwarded([p for p in record.packets if p.has_flow() and record.flows[p.subject].kind == kind][::5], False)


MUTATIONS: list[tuple[str, Callable[[Record], None]]] = [
    ("p1-established-forwarded", lose_one_imported_session_in_a_hundred),
    ("p1-session-survives", remove_players_from_export),
    ("p1-unchanged-once", duplicate_packet),
    ("p1-unchanged-once", change_packet),
    ("p1-join-deadline", lambda record: drop_player_probes(record, 0, 0.3)),
    ("p1-header-variants", lambda record: invert_cases(record, "p1-header-variants")),
    ("p1-drain-loses-nothing", drop_probes_during_drain),
    ("p1-needs-two-trackers", lambda record: forward_probes(record, FlowKind.PLAYER)),
    ("p1-stays-ready", lambda record: withdraw_filter(record, record.end - 1, Health.DEGRADED)),
    ("p1-ready-despite-other-fault", lambda record: withdraw_filter(record, record.faults[0].end, Health.DEGRADED)),
    ("p1-stays-usable", lambda record: withdraw_filter(record, record.faults[0].end, Health.DOWN)),
    ("p1-stays-usable", withdraw_every_filter),
    ("p1-join-despite-tracker-failure", pause_establishment),
    ("p1-join-despite-dead-mirror", delay_joins_with_dead_mirror),
    ("p1-join-despite-full-disk", delay_joins_with_full_disk),
    ("p1-stops-keep-service", stop_last_filter),
    ("p2-foreign-node-unused", use_foreign_node),
    ("p2-table-complete", replace_exported_session),
    ("p2-no-extra-session", export_half_open_flow),
    ("p1-establishment-resumes", pause_establishment),
    ("p2-rejoin-complete", lose_one_imported_session_in_a_hundred),
    ("p2-version-names-one-table", change_digest),
    ("p2-verified-before-service", serve_unverified),
    ("p2-verified-before-service", serve_unverified_after_restart),
    ("p2-verified-before-service", reload_without_sessions),
    ("p3-no-rollback", run_first_rule_set_again),
    ("p3-push-reaches-filters", run_first_rule_set_again),
    ("p3-refused-never-runs", refuse_running_push),
    ("p3-one-content-per-version", accept_second_content),
    ("p3-current-rules-apply", lambda record: invert_cases(record, "p3-current-rules-apply")),
    ("p3-current-rules-apply", lambda record: set_forwarded(find_packets(record, PacketKind.MARKER), False)),
    ("p3-rollback-takes-next-number", reuse_version_in_rollback),
    ("p3-push-completes", fail_valid_push),
    ("p3-block-overrides-session", lambda record: invert_cases(record, "p3-block-overrides-session")),
    ("p3-cap-limits-heavy-session", forward_above_cap),
    ("p3-cap-spares-sessions", drop_probes_at_capping_server),
    ("p4-challenge-admits-client", fail_challenge),
    ("p4-challenge-admits-client", refuse_answered_syn),
    ("p4-no-eviction", evict_sessions),
    ("p4-refusal-needs-pressure", refuse_without_pressure),
    ("p4-provisional-forwarded", lambda record: set_forwarded(find_packets(record, PacketKind.DATA)[::20], False)),
    ("p4-budget-without-quorum", drop_data_without_quorum),
    ("p4-delayed-join-completes", lambda record: drop_probes(record, FlowKind.CONTINUOUS)),
    ("p4-join-beside-flood", lambda record: drop_some_packets(record, FlowKind.BESIDE_FLOOD)),
    ("p4-active-flow-forwarded", lambda record: drop_some_packets(record, FlowKind.ACTIVE)),
    ("p4-own-flow-beside-flood", lambda record: drop_some_packets(record, FlowKind.OUTBOUND)),
    ("p4-server-limit", lambda record: forward_probes(record, FlowKind.LIMITED)),
    ("p4-join-below-server-limit", lambda record: drop_probes(record, FlowKind.LIMITED)),
    ("p5-no-early-expiry", lambda record: drop_player_probes(record, SHORT_TIMEOUT * 0.8, EXPIRY_BOUND)),
    ("p5-expires", lambda record: forward_probes(record, FlowKind.PLAYER)),
    ("p6-forbidden-dropped", lambda record: invert_cases(record, "p6-forbidden-dropped")),
    ("p6-forbidden-dropped", lambda record: exceed_budget(record, Budget.NONE)),
    ("p6-flow-budget", lambda record: exceed_budget(record, Budget.TCP_FLOWS)),
    ("p6-other-budgets", lambda record: exceed_budget(record, Budget.QUERY)),
    ("p6-server-total", lambda record: set_service_rates(record, (80, 80, 80))),
    ("p6-server-total", burst_each_service),
    ("p4-service-keeps-share", lambda record: set_service_rates(record, (90, 90, 12))),
    ("p7-strong-join-beside-weak", lambda record: drop_probes(record, FlowKind.BESIDE_WEAK)),
    ("p7-half-open-dropped", lambda record: forward_probes(record, FlowKind.HALF_OPEN)),
    ("p7-weak-quota", lambda record: forward_probes(record, FlowKind.BLIND_EXCHANGE)),
    ("operations", lambda record: record.operation_failures.append((record.end, "drain exited with 1"))),
]

"""Checks that filters stay in the routes unless a fault concerns them."""

import re

from .history import GRACEFUL_KINDS, NODE_FAILURE_KINDS, RESTART_KINDS, History
from .periods import Periods
from .record import LEASE_TIME, Episode, Fault, Health, Status
from .verdict import Verdict

# How long after the end of its own fault a filter may still change its state because of it.
AFTERMATH_TIME = 0.5
# Longer than the usual propagation of a batch, and shorter than the 100 ms after which a filter withdraws.
LAG_TIME_MIN = 0.01
OWN_FAULT_KINDS = (*NODE_FAILURE_KINDS, *GRACEFUL_KINDS, "bit_flip")


def find_withdrawals(history: History, node: str) -> list[tuple[float, Health]]:
    """Returns the time and the new health of each decrease."""
    record, withdrawals, previous = history.record, [], Health.DOWN
    for time, name, health in record.health_changes:
        if name == node:
            if health < previous and record.start < time < record.end:
                withdrawals.append((time, health))
            previous = health
    return withdrawals


def get_table_position(status: Status) -> tuple[int, int, int]:
    """Returns the epoch, the view count and the batch index of `status`, or zeros if it names no table version."""
    match = re.fullmatch(r"(\d+)\.(\d+):\w+:(\d+)", status.table_version or "")
    return (int(match[1]), int(match[2]), int(match[3])) if match else (0, 0, 0)


def has_reported_lag(history: History, node: str, peers: list[str], time: float) -> bool:
    """Returns whether `node` reported near `time` a lower table or rule version than one of `peers` had before."""
    statuses = [status for status in history.record.statuses if abs(status.request_time - time) <= AFTERMATH_TIME]
    return any(
        get_table_position(own) < get_table_position(other) or own.rule_version < other.rule_version
        for own in statuses
        if own.node == node
        for other in statuses
        if other.node in peers and other.reply_time + LAG_TIME_MIN <= own.request_time
    )


def may_be_behind(history: History, node: str, time: float) -> bool:
    """Returns whether a restart, a pause or a cut can have left `node` behind a filter that is usable at `time`.

    P1 then demands its withdrawal. The statuses must show the lag. After a cut, that filter must have been ready
    later than `node`.
    """
    peers = [peer for peer in history.record.filters if peer != node and history.usable[peer].covers(time, time)]
    if not has_reported_lag(history, node, peers, time):
        return False
    ready_end = max((end for end in history.ready[node].ends if end <= time), default=time)
    cuts = Periods((f.start, f.end) for f in history.record.faults if any(node in link for link in f.links))
    if history.find_faults(node, (*RESTART_KINDS, "pause")).overlaps(ready_end, time):
        return True
    is_peer_ahead = any(history.ready[peer].overlaps(ready_end + LEASE_TIME, time + AFTERMATH_TIME) for peer in peers)
    return is_peer_ahead and cuts.overlaps(ready_end - LEASE_TIME, time)


def check_single_fault(verdict: Verdict, history: History, episode: Episode, node: str, times: list[float]) -> None:
    """A fault of another node leaves `node` ready, and a graceful one of its own withdraws it once."""
    kinds = [fault.kind for fault in history.get_faults(episode) if fault.node == node]
    if not set(NODE_FAILURE_KINDS) & set(kinds):
        times = [time for time in times if episode.start <= time <= episode.end + AFTERMATH_TIME]
        times = [time for time in times if time <= episode.end or not history.episodes.covers(time, time)]
        if verdict.add_sample("p1-ready-despite-other-fault", len(times) <= len(kinds)):
            message = f"{node} left ready {len(times)} times in {episode.name}, expected at most {len(kinds)}"
            verdict.add_violation("p1-ready-despite-other-fault", times[-1], message)


def check_graceful_episode(verdict: Verdict, history: History, episode: Episode) -> None:
    """However many nodes are told to drain or stop, one filter and two trackers do not become DOWN."""
    record = history.record
    health_by_node = dict.fromkeys(record.filters + record.trackers, Health.DOWN)
    for time, node, health in record.health_changes:
        health_by_node[node] = health
        if episode.start <= time <= episode.end:
            usable = {name for name, value in health_by_node.items() if value != Health.DOWN}
            has_held = bool(usable & set(record.filters)) and len(usable & set(record.trackers)) >= 2
            if verdict.add_sample("p1-stops-keep-service", has_held):
                verdict.add_violation("p1-stops-keep-service", time, f"{episode.name} left only {sorted(usable)}")


def check_foreign_node(verdict: Verdict, history: History, fault: Fault) -> None:
    """While a node of another cluster has the addresses of the killed node, routers do not start to use them."""
    up_times = history.usable[fault.node].starts + history.ready[fault.node].starts
    times = [time for time in up_times if fault.start < time < fault.end]
    expiry_time = fault.start + max(AFTERMATH_TIME, fault.margin + history.record.bfd_detection_time)
    changes = history.record.health_changes
    times += [
        time for time, node, health in changes if node == fault.node and health and expiry_time < time < fault.end
    ]
    if verdict.add_sample("p2-foreign-node-unused", not times):
        verdict.add_violation("p2-foreign-node-unused", times[0], f"a foreign {fault.node} became usable")


def find_own_outages(history: History, node: str) -> Periods:
    """Returns the periods from each fault of `node` until the router could use it again."""
    intervals, usable = [], history.usable[node]
    for start, end in history.find_faults(node, OWN_FAULT_KINDS):
        end += AFTERMATH_TIME
        intervals.append((start, end if usable.covers(end, end) else usable.get_next_start(end)))
    return Periods(intervals)


def check_site_stays_usable(history: History, verdict: Verdict) -> None:
    """A filter that is behind may withdraw, but the router keeps a route while any filter has no fault of its own."""
    record = history.record
    outages = {node: find_own_outages(history, node) for node in record.filters}
    routed = Periods(interval for node in record.filters for interval in history.usable[node])
    verdict.sample_counts["p1-stays-usable"] += int(record.end - record.start)
    for time in routed.ends:
        if record.start < time < record.end:
            duration = min(routed.get_next_start(time), record.end) - time
            verdict.notes["seconds_without_filter"] += duration
            if survivors := [node for node in record.filters if not outages[node].covers(time, time)]:
                message = f"no filter was usable for {duration:.3f} s, although {survivors} had no fault"
                verdict.add_violation("p1-stays-usable", time, message)


def check_routes(history: History, verdict: Verdict) -> None:
    record = history.record
    for episode in record.episodes:
        faults = history.get_faults(episode)
        if episode.name == "start_foreign_node":
            check_foreign_node(verdict, history, faults[0])
        elif all(fault.kind in GRACEFUL_KINDS for fault in faults):
            check_graceful_episode(verdict, history, episode)
    seconds = [record.start + offset for offset in range(int(record.end - record.start))]
    for node in record.filters:
        times = [time for time in history.ready[node].ends if record.start < time < record.end]
        own_failures = history.find_faults(node, NODE_FAILURE_KINDS)
        verdict.sample_counts["p1-stays-ready"] += sum(history.is_undisturbed(t, t + 1) for t in seconds)
        # With slow BFD, the router can notice a kill long after the restart.
        own_faults = Periods([*history.find_faults(node, OWN_FAULT_KINDS), *history.undetected_failures[node]])
        for time, health in find_withdrawals(history, node):
            has_failed = own_failures.overlaps(time - AFTERMATH_TIME, time)
            if history.is_undisturbed(time - LEASE_TIME, time) and not has_failed:
                verdict.add_violation("p1-stays-ready", time, f"{node} became {health.name} without a fault")
            has_own_fault = own_faults.overlaps(time - AFTERMATH_TIME, time)
            if health == Health.DOWN and not has_own_fault and not may_be_behind(history, node, time):
                verdict.add_violation("p1-stays-usable", time, f"{node} became DOWN without a fault of its own")
        for episode in history.simple_episodes:
            check_single_fault(verdict, history, episode, node, times)
    check_site_stays_usable(history, verdict)

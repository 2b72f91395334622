"""The record of one run: what was sent, what came back and what was done. Times are monotonic seconds."""

from dataclasses import dataclass, field
from enum import Enum, IntEnum, auto
from math import inf

from .tenant_record import TenantRecord

SHORT_TIMEOUT = 3.0
LONG_TIMEOUT = 86400.0
PROPAGATION_BOUND = 0.25
# A node stays ready for this long after its last answered poll.
LEASE_TIME = 0.12
# A member without progress for 3 s is lost, at the next tick.
LOSS_DETECTION_TIME = 3.25
EXPIRY_BOUND = 2 * SHORT_TIMEOUT + 2
# Below the 250 ms without a packet after which a stopping filter takes the routers to have moved.
ROUTER_CONVERGENCE_TIME = 0.2
# The rate of every budget that is not in BUDGET_RATES.
BUDGET_RATE = 64
WEAK_SESSION_QUOTA = 40
SERVER_SESSION_LIMIT = 8
SESSION_PACKETS_PER_SECOND = 100
DATA_PACKET_INTERVAL = 0.05
# Below the kernel's first SYN retransmission, which a filter would admit as a retry.
CONNECT_TIMEOUT = 0.9


class Budget(IntEnum):
    """What may admit a flood packet."""

    NONE = 0
    TCP_FLOWS = auto()
    ECHO_FLOWS = auto()
    GENERIC_FLOWS = auto()
    PACKETS = auto()
    OUT_OF_STATE = auto()
    QUERY = auto()
    REPLY = auto()
    RULE = auto()
    ICMP = auto()
    FRAGMENT = auto()
    WILDCARD_FLOWS = auto()
    NO_QUOTA_FLOWS = auto()
    # The rest need ranked admission.
    REFLECTED_FLOWS = auto()
    UNMATCHED_FRAGMENT = auto()
    SYN_ACK = auto()
    CHALLENGE = auto()

    def is_flow_budget(self) -> bool:
        return self.name.endswith("_FLOWS")

    def get_rate(self) -> int:
        return BUDGET_RATES.get(self, BUDGET_RATE)


# The budgets of the three flooded services of FLOODED_SERVER.
SERVICE_BUDGETS = (Budget.TCP_FLOWS, Budget.ECHO_FLOWS, Budget.GENERIC_FLOWS)
PACKET_BUDGETS = tuple(budget for budget in Budget if Budget.PACKETS <= budget <= Budget.FRAGMENT)
BUDGET_RATES = {Budget.NONE: 0, **dict.fromkeys(SERVICE_BUDGETS, 200), **dict.fromkeys(PACKET_BUDGETS, 100)}


class Health(IntEnum):
    DOWN = 0
    DEGRADED = 1
    READY = 2


class PacketKind(Enum):
    HANDSHAKE = auto()  # To a filter; needs admission.
    DATA = auto()  # To a filter; passes by admission or as a session.
    PROBE = auto()  # To a filter; a deny rule matches its TTL, so only a session lets it pass.
    MIRROR = auto()  # To a tracker.
    CASE = auto()  # To a filter; one of CASES.
    MARKER = auto()  # To a filter; only the rule set of one push allows it.
    EDIT_MARKER = auto()  # To a filter; a session that the next edit of its server blocks.


class FlowKind(Enum):
    PLAYER = auto()
    BESIDE_WEAK = auto()  # A player with a strong proof, at the server whose weak quota is exhausted.
    CAPPED = auto()  # A player above the per-session rate cap, at a server that caps every session.
    LIMITED = auto()  # A player at the server with SERVER_SESSION_LIMIT.
    CONTINUOUS = auto()  # A player that sends data in both directions without waiting for a session.
    BESIDE_FLOOD = auto()  # A player at a server whose other services are flooded.
    ACTIVE = auto()  # A player at a flooded service, whom the weak quota leaves without a session.
    OUTBOUND = auto()  # A flow that a flooded server opens.
    BOT = auto()  # One of many flows of an address that exceeds its limit per source.
    IMPORTED = auto()
    HALF_OPEN = auto()  # Spoofed and answered by the server, at most followed by a wrong guess.
    BLIND_EXCHANGE = auto()  # Two spoofed UDP packets, which may earn a weak session.


# Players whose joins no quota may refuse.
JOINING_KINDS = (FlowKind.PLAYER, FlowKind.BESIDE_WEAK, FlowKind.BESIDE_FLOOD)


@dataclass(slots=True)
class Packet:
    kind: PacketKind
    subject: int  # The index of its flow, of its push for a MARKER, of its EDIT_MARKER, or of its case.
    node: str
    send_start: float
    send_end: float
    receive_time: float = inf
    receive_count: int = 0
    is_changed: bool = False

    def has_flow(self) -> bool:
        return self.kind not in (PacketKind.CASE, PacketKind.MARKER, PacketKind.EDIT_MARKER)


@dataclass(slots=True)
class Flow:
    kind: FlowKind
    description: str
    timeout: float
    start_time: float
    proof_time: float = inf  # When the handshake's last packet had been mirrored, or the import had returned.
    site: str = ""  # Where its packets are mirrored.


@dataclass(slots=True)
class FloodPacket:
    """A packet of the flood that reached the next hop."""

    send_time: float
    receive_time: float
    budget: Budget


@dataclass
class Connection:
    """One `connect` of the kernel's TCP to the flooded server."""

    start: float
    end: float = inf
    is_connected: bool = False
    # When the recorder sent each SYN, and the first answer to a challenge, to a filter.
    syn_times: list[float] = field(default_factory=list)
    answer_time: float = inf
    # When the first challenge, and the first forwarded SYN, arrived at the next hop.
    challenge_time: float = inf
    admission_time: float = inf
    # When the recorder last gave the kernel a challenge or a SYN-ACK.
    delivery_time: float = inf
    is_above_allowance: bool = False  # Its address makes half of all connections.


@dataclass
class Export:
    """One filter's table at the end of the run."""

    node: str
    time: float
    background_count: int = 0
    background_checksum: int = 0
    flow_descriptions: list[str] = field(default_factory=list)


@dataclass
class Fault:
    kind: str
    node: str  # Empty for a fault of `links`.
    start: float
    end: float = inf  # When the node was started, continued or reconnected.
    disk: str = ""
    margin: float = 0  # The fault began at most this much after `start`, and ended at most this much before `end`.
    links: list[tuple[str, str]] = field(default_factory=list)  # The source and the target of the dropped packets.
    effect: float = 0  # What the injector measured, such as dropped packets or exited processes.
    is_warm: bool = False  # The restarted node logged that it had kept its table.


@dataclass
class Episode:
    """A group of faults, from the first one until every node is ready again."""

    name: str
    start: float
    end: float = inf
    failed_site: str = ""


@dataclass
class Push:
    version: int
    marker: int  # The index of the push that first had this content.
    intent: str  # valid, invalid, stale or rollback
    start: float
    end: float = inf
    outcome: str = "unknown"  # accepted, refused or unknown
    detail: str = ""
    node: str | None = None  # None if the command chose the node.
    reported_version: int | None = None


@dataclass(slots=True)
class Status:
    node: str
    request_time: float
    reply_time: float
    state: str
    table_version: str | None
    table_digest: str | None
    session_count: int
    rule_version: int
    is_verified: bool
    under_pressure: bool


@dataclass
class Record:
    filters: list[str]
    trackers: list[str]
    background_count: int
    max_sessions: int

    sites: dict[str, str] = field(default_factory=dict)  # By node. Empty in a cluster without sites.
    nonvoting_trackers: list[str] = field(default_factory=list)
    start: float = 0
    end: float = 0
    unix_offset: float = 0
    bfd_detection_time: float = 0  # The longest that a BFD session negotiated, at most 3 of the router's intervals.
    background_checksum: int = 0
    churn_session_count: int = 0
    packets: list[Packet] = field(default_factory=list)
    flows: list[Flow] = field(default_factory=list)
    flood_packets: list[FloodPacket] = field(default_factory=list)
    flood_sent_count: int = 0
    health_changes: list[tuple[float, str, Health]] = field(default_factory=list)
    recorder_stalls: list[tuple[float, float]] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    episodes: list[Episode] = field(default_factory=list)
    pushes: list[Push] = field(default_factory=list)
    statuses: list[Status] = field(default_factory=list)
    connections: list[Connection] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    fill_periods: list[tuple[float, float]] = field(default_factory=list)  # When imports may have filled the table.
    corrupted_sessions: list[str] = field(default_factory=list)
    operation_count: int = 0
    operation_failures: list[tuple[float, str]] = field(default_factory=list)
    recorder_drop_count: int = 0
    tenants: TenantRecord | None = None

    def get_voters(self) -> list[str]:
        return [name for name in self.trackers if name not in self.nonvoting_trackers]

    def group_by_site(self, nodes: list[str]) -> list[list[str]]:
        sites = dict.fromkeys(map(self.sites.get, nodes))
        return [[node for node in nodes if self.sites.get(node) == site] for site in sites]

    def get_recovery_timeout(self) -> float:
        return 30 + self.background_count / 200_000

    def get_full_count(self) -> int:
        """Returns the session count from which the table may refuse a join."""
        return self.max_sessions - 100

    def get_free_count(self) -> int:
        return self.max_sessions - self.background_count

    def get_filler_timeout(self) -> int:
        """Returns the idle timeout, in seconds, of the sessions that fill the table. It outlasts their import."""
        return 6 + self.get_free_count() // 100_000

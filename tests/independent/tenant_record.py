"""The part of a record that concerns tenants, tokens and edits. Times are monotonic seconds."""

from dataclasses import dataclass, field
from enum import Enum, IntEnum, auto
from math import inf

# The highest number of edits per server. Each has a marker: an imported session that passes until the next edit.
MARKER_COUNT = 1024
# A node may answer a token from a rule set that was replaced this long ago.
REVOCATION_BOUND = 1


class Server(IntEnum):
    """Servers at one shared address. Each has one writer, whose edits are numbered from 0."""

    FIRST_CUSTOMER = 0  # Its tenant replaces its customer rules.
    SECOND_CUSTOMER = auto()
    KICKING = auto()  # An edit kicks the previous marker.
    FEED = auto()  # A rule of the site blocks the addresses of a feed.
    NEIGHBOUR = auto()  # Has no edits, and the same clients as the first three.
    REASSIGNED = auto()  # An edit changes its port and its tenant. It has no markers.

    def get_name(self) -> str:
        return self.name.lower()

    def get_tenant(self, edit_number: int = 0) -> str:
        return f"tenant-{edit_number % 2 if self == Server.REASSIGNED else self.value}"


CUSTOMER_SERVERS = (Server.FIRST_CUSTOMER, Server.SECOND_CUSTOMER)
MARKED_SERVERS = tuple(server for server in Server if server != Server.REASSIGNED)


class RequestKind(Enum):
    OWN_TOKEN = auto()  # Asks for a description of its token.
    OWN_SERVER = auto()  # Reads which edit of a server is active.
    OWN_LIST = auto()  # Lists servers, sessions or attacks.
    FOREIGN = auto()  # Reads or changes another tenant's server, or the site.


@dataclass
class Edit:
    """One change, with all its retries under one `request_id`."""

    start: float
    end: float = inf  # When it was acknowledged.
    version: int = 0


@dataclass
class Token:
    name: str
    creation_time: float
    revocation_start: float = inf
    revocation_end: float = inf


@dataclass(slots=True)
class Request:
    kind: RequestKind
    node: str
    token: Token
    path: str
    start: float
    end: float
    code: int  # 0 without a reply.
    server: Server | None = None
    edit_number: int | None = None  # Of the edit of `server` that the reply shows.
    foreign_items: list[str] = field(
        default_factory=list
    )  # The other tenants' servers, sessions or attacks in the reply.


@dataclass
class TenantRecord:
    edits: dict[Server, list[Edit]] = field(default_factory=lambda: {server: [] for server in Server})
    requests: list[Request] = field(default_factory=list)
    failures: list[tuple[float, str]] = field(default_factory=list)
    rollback_count: int = 0

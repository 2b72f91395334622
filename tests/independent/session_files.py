"""Imports numbered sessions in bulk, and reads the filters' tables back."""

import http.client
import multiprocessing
import re
import time
import zlib
from collections.abc import Iterator
from ipaddress import ip_address
from multiprocessing.synchronize import Event
from pathlib import Path

from . import frames
from .cluster import Cluster
from .frames import UDP, FlowKey
from .record import Export

HEADER = b"# seawall sessions format 1\nprotocol,client,client_port,server,server_port,proof,timeout_class\n"
# Sessions from these indexes on are in TRANSIENT_PREFIX. The lower ones are the background sessions.
FIRST_CHURN_INDEX, FIRST_FILLER_INDEX = 1 << 27, 3 << 26
# At one batch per second, a batch expires before its next import unless a fault holds expiry.
CHURN_BATCH_COUNT = 12


def format_key(index: int) -> str:
    """Returns the 5-tuple of session `index` in canonical text. A fifth of the background sessions are IPv6."""
    client_port, server = 1024 + index % 60000, 1 + index % 40000
    if index % 5 == 4 and index < FIRST_CHURN_INDEX:
        client = f"2001:db8:{(index >> 15) + 1:x}:{(index & 0x7FFF) + 1:x}::1"
        return f"udp,{client},{client_port},2001:db8:0:18::{server:x},{frames.GENERIC_PORT + 1}"
    client = f"{240 + (index >> 24)}.{index >> 16 & 255}.{index >> 8 & 255}.{index & 255}"
    network = 18 if index < FIRST_CHURN_INDEX else 19
    return f"udp,{client},{client_port},198.{network}.{server >> 8}.{server & 255},{frames.GENERIC_PORT + 1}"


def get_imported_key(index: int) -> FlowKey:
    _, client, client_port, server, server_port = format_key(index).split(",")
    return FlowKey(UDP, ip_address(client).packed, int(client_port), ip_address(server).packed, int(server_port))


def write_session_file(path: Path, indexes: range, timeout_class: str) -> int:
    """Returns the sum of the rows' CRCs, which does not depend on their order."""
    checksum = 0
    with path.open("wb") as file:
        file.write(HEADER)
        for offset in range(0, len(indexes), 10_000):
            rows = [f"{format_key(index)},strong,{timeout_class}".encode() for index in indexes[offset:][:10_000]]
            checksum += sum(map(zlib.crc32, rows))
            file.write(b"\n".join(rows) + b"\n")
    return checksum


def read_header(response: http.client.HTTPResponse) -> bytes:
    """Returns the format line and the column names, without the export time."""
    return re.sub(rb"exported \S+ in ", b"", response.readline()) + response.readline()


def read_exported_rows(cluster: Cluster, name: str, prefixes: tuple[str, ...]) -> Iterator[list[bytes]]:
    """Yields, in batches, the sessions that node `name` has for servers in `prefixes`."""
    for prefix in prefixes:
        with cluster.open_request(name, f"/v1/sessions/export?server={prefix}", None, timeout=120) as response:
            if response.status != 200 or read_header(response) != HEADER:
                raise http.client.HTTPException(f"the export of {prefix} has status {response.status} or no header")
            remainder = b""
            while chunk := response.read(1 << 20):
                *rows, remainder = (remainder + chunk).split(b"\n")
                yield rows


def export_table(cluster: Cluster, name: str) -> Export:
    export = Export(name, time.monotonic())
    for rows in read_exported_rows(cluster, name, (frames.BACKGROUND_PREFIX, frames.BACKGROUND_IPV6_PREFIX)):
        export.background_count += len(rows)
        export.background_checksum += sum(map(zlib.crc32, rows))
    for rows in read_exported_rows(cluster, name, (frames.IPV4_PREFIX, frames.IPV6_PREFIX)):
        export.flow_descriptions += [row.decode().rsplit(",", 2)[0] for row in rows]
    return export


class Churn:
    """Loads replication by importing `batch_size` sessions with the short timeout every second."""

    def __init__(self, cluster: Cluster, batch_size: int) -> None:
        self.cluster, self.batch_size = cluster, batch_size
        # The number, start time and end time of the newest import that succeeded. The traffic process reads it.
        self.newest_import = multiprocessing.Array("d", 3)
        for batch in range(CHURN_BATCH_COUNT):
            write_session_file(self.get_path(batch), self.get_indexes(batch), "short")

    def get_path(self, batch: int) -> Path:
        return self.cluster.directory / f"churn-{batch % CHURN_BATCH_COUNT}.csv"

    def get_indexes(self, batch: int) -> range:
        first_index = FIRST_CHURN_INDEX + batch % CHURN_BATCH_COUNT * self.batch_size
        return range(first_index, first_index + self.batch_size)

    def run_until(self, stop: Event) -> int:
        """Returns the number of sessions in the imports that succeeded."""
        batch, start_time, session_count = 0, 0.0, 0
        while not stop.wait(max(0, start_time + 1 - time.monotonic())):
            batch, start_time = batch + 1, time.monotonic()
            if self.cluster.run_command("sessions", "import", self.get_path(batch)).returncode == 0:
                with self.newest_import.get_lock():
                    self.newest_import[:] = [batch, start_time, time.monotonic()]
                session_count += self.batch_size
        return session_count

"""A node's standard error."""

import contextlib
import os
import signal
from collections.abc import Callable

from local_cluster import LocalCluster, wait_until


def fill_pipe(descriptor: int) -> None:
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, bytes(4096))
    os.set_blocking(descriptor, True)


def test_node_exits_while_standard_error_is_blocked(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"), open(write_descriptor, "wb") as pipe:
        fill_pipe(write_descriptor)
        cluster.start_nodes("filter-1", stderr=pipe)
        wait_until(lambda: cluster.get_nodes()["filter-1"]["state"] == "down")
        assert cluster.stop_nodes("filter-1", signal_number=signal.SIGINT) == [0]

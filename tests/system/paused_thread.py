"""Stops one thread of a node with ptrace."""

import contextlib
import ctypes
import os
import signal
import threading
from collections.abc import Iterator

from local_cluster import find_thread_id

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_ANY_THREAD = 0x40000000


@contextlib.contextmanager
def pause_thread(pid: int, thread_name: str) -> Iterator[threading.Thread]:
    """Stops `thread_name` of process `pid`, and kills that process at the end. Yields a thread that ends with it."""
    thread_id = find_thread_id(pid, thread_name)
    stop_event = threading.Event()

    def trace_until_exit() -> None:
        ptrace = ctypes.CDLL(None).ptrace
        assert ptrace(PTRACE_SEIZE, thread_id, None, None) == ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
        while os.WIFSTOPPED(os.waitpid(thread_id, WAIT_FOR_ANY_THREAD)[1]):
            stop_event.set()

    tracer = threading.Thread(target=trace_until_exit)
    tracer.start()
    try:
        assert stop_event.wait(30)
        yield tracer
    finally:
        if tracer.is_alive():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        tracer.join()

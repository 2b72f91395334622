"""Stalls one CPU in ways that are no steal time. As a program, it prints how two clocks measured one such stall."""

import ctypes
import json
import os
import socket
import struct
import subprocess
import sys
import time

from steal_time import read_kernel_seconds, read_steal_seconds

SYS_BPF, BPF_PROG_LOAD, BPF_PROG_TYPE_SOCKET_FILTER, SO_ATTACH_BPF = 321, 5, 1, 50


def occupy_cpu(cpu: int, seconds: float, priority: int = 99) -> None:
    """Spins in the calling thread."""
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
    end_time = read_kernel_seconds() + seconds
    while read_kernel_seconds() < end_time:
        pass
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    os.sched_setaffinity(0, cpus)


def load_slow_socket_filter() -> int:
    """Returns the descriptor of a BPF program that reads the clock 100,000 times."""
    instructions = [
        (0xB7, 6, 0, 0),  # r6 = 0
        (0x85, 0, 0, 5),  # call bpf_ktime_get_ns
        (0x07, 6, 0, 1),  # r6 += 1
        (0xA5, 6, -3, 100_000),  # if r6 < 100,000: go to the call
        (0xB7, 0, 0, 0),  # r0 = 0
        (0x95, 0, 0, 0),  # exit
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("BBhi", *fields) for fields in instructions))
    licence = ctypes.create_string_buffer(b"MIT")
    fields = (BPF_PROG_TYPE_SOCKET_FILTER, len(instructions), ctypes.addressof(code), ctypes.addressof(licence))
    attributes = struct.pack("IIQQ", *fields)
    descriptor = ctypes.CDLL(None, use_errno=True).syscall(SYS_BPF, BPF_PROG_LOAD, attributes, len(attributes))
    assert descriptor >= 0, os.strerror(ctypes.get_errno())
    return descriptor


def open_slow_receivers(count: int) -> list[socket.socket]:
    """One broadcast on loopback runs the filters of all these sockets in one softirq."""
    program = load_slow_socket_filter()
    receivers: list[socket.socket] = []
    for _ in range(count):
        receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        for option, value in ((socket.SO_REUSEADDR, 1), (socket.SO_BROADCAST, 1), (SO_ATTACH_BPF, program)):
            receiver.setsockopt(socket.SOL_SOCKET, option, value)
        receiver.bind(receivers[0].getsockname() if receivers else ("127.255.255.255", 0))
        receivers.append(receiver)
    return receivers


def saturate_cpu(cpu: int, seconds: float) -> None:
    """A normal and a real-time thread compete, so the kernel's reserve for normal threads preempts all others."""
    program = f"import time\nend_time = time.time() + {seconds}\nwhile time.time() < end_time: pass"
    with subprocess.Popen(["taskset", "--cpu-list", str(cpu), sys.executable, "-c", program]):
        occupy_cpu(cpu, seconds, priority=1)


def declare_stall(cpu: int, seconds: float) -> None:
    """Writes the record in two parts, and before the stall, because the heartbeat reads it once the CPU is free."""
    with open(os.environ["SEAWALL_DECLARED_STALLS"], "a") as file:
        file.write(f"{cpu},")
    time.sleep(0.1)
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    with open(os.environ["SEAWALL_DECLARED_STALLS"], "a") as file:
        file.write(f"0,{seconds}\n")
    occupy_cpu(cpu, seconds)
    os.sched_setaffinity(0, cpus)


def measure_stall(kind: str) -> dict[str, float]:
    cpu = max(os.sched_getaffinity(0))
    receivers = open_slow_receivers(100) if kind == "softirq" else []
    stall = {
        "softirq": lambda: receivers[0].sendto(b"", receivers[0].getsockname()),
        "saturation": lambda: saturate_cpu(cpu, 2.5),
        "real-time": lambda: occupy_cpu(cpu, 0.4),
        "declared": lambda: declare_stall(cpu, 0.4),
    }[kind]
    start_steal_seconds = read_steal_seconds()
    time.sleep(0.1)  # Earlier steal time proves no stall.
    start_kernel_seconds = read_kernel_seconds()
    start_seconds = time.monotonic()
    stall()
    time.sleep(0.01)
    seconds = time.monotonic() - start_seconds
    kernel_seconds = read_kernel_seconds() - start_kernel_seconds
    return {
        "kernel_seconds": kernel_seconds,
        "excluded_seconds": kernel_seconds - seconds,
        "steal_seconds": read_steal_seconds() - start_steal_seconds,
    }


if __name__ == "__main__":
    print(json.dumps(measure_stall(sys.argv[1])))

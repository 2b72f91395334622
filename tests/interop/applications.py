"""Real servers and clients, and how to tell that each client still receives answers."""

import fcntl
import re
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from local_cluster import REPOSITORY, wait_until
from namespace import Namespace, Process
from routed_site import IPV6_SERVER, TCP_SERVER, UDP_SERVER, RoutedSite


@dataclass
class Client:
    server: str  # As `seawall sessions list` shows it.
    process: Process
    read_progress: Callable[[], int] | None  # Grows while answers arrive.


def start_peer(namespace: Namespace, name: str, *arguments: str) -> Process:
    script = Path(__file__).with_name("peers.py")
    return namespace.start_process(
        name, sys.executable, script, *arguments, PYTHONPATH=str(REPOSITORY / "tests/system")
    )


def start_servers(site: RoutedSite, niceness: int = 0) -> Process:
    """Returns the Teeworlds server, whose log tells whether its player was dropped.

    `niceness` applies to the QUIC and Teeworlds servers.
    """
    servers = site.servers
    start_peer(servers, "tcp-server", "serve_tcp")
    start_peer(servers, "enet-server", "serve_enet", UDP_SERVER)
    servers.start_process("turn-peer", "turnutils_peer", "-L", TCP_SERVER, "-p", 3480)
    servers.start_process(
        *("turn-server", "turnserver", "-n", "--no-cli", "--no-tls", "--no-dtls", "--no-tcp", "--relay-threads=1"),
        *(f"--listening-ip={UDP_SERVER}", f"--relay-ip={UDP_SERVER}", "--lt-cred-mech", "--user=player:secret"),
        *("--realm=interop.test", "--log-file=stdout", "--pidfile=turn.pid", "--db=turn.db"),
    )

    key, certificate, root = (site.directory / name for name in ("quic.key", "quic.pem", "quic-root"))
    servers.run_command(
        *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"),
        *("-subj", "/CN=interop.test", "-keyout", key, "-out", certificate),
    )
    root.mkdir()
    with (root / "large").open("wb") as file:
        file.truncate(1 << 30)
    servers.start_process(
        *("quic-server", "nice", "-n", niceness),
        *("/usr/sbin/gtlsserver", "-q", "-d", root, UDP_SERVER, 4433, key, certificate),
    )
    # Paces the download, so that it lasts for the whole test.
    servers.run_script("""
        tc qdisc add dev eth0 root handle 1: htb
        tc class add dev eth0 parent 1: classid 1:1 htb rate 2mbit
        tc filter add dev eth0 parent 1: protocol ip u32 match ip sport 4433 0xffff flowid 1:1""")

    teeworlds = servers.start_process(
        *("teeworlds-server", "nice", "-n", niceness),
        *("/usr/games/teeworlds-server", f"sv_register 0; bindaddr {UDP_SERVER}; sv_inactivekick_time 0"),
        HOME=str(site.directory),
    )
    for port in (3478, 3480, 4433, 7000, 7001, 8303):
        wait_until(lambda port=port: f":{port} " in servers.run_command("ss", "-Hlntu"))
    return teeworlds


def start_teeworlds_client(host: Namespace, name: str, is_rendering: bool = True) -> Process:
    """Software rendering takes most of a core. Unless `is_rendering`, Mesa draws nothing."""
    frame_limit = "gfx_limitfps 1; gfx_maxfps 30" if is_rendering else "cl_cpu_throttle 15"
    # Servers in different network namespaces get the same display number, and so compile their keymaps to one file.
    with Path("/usr/bin/Xvfb").open("rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        display = host.start_process(f"{name}-xvfb", "Xvfb", "-displayfd", 1, "-screen", 0, "320x240x24")
        display_number = wait_until(lambda: re.search(r"^\d+$", display.read_log(), re.MULTILINE))[0]
    settings = "cl_show_welcome 0; snd_enable 0; gfx_fullscreen 0; gfx_screen_width 320; gfx_screen_height 240"
    return host.start_process(
        *(name, "/usr/games/teeworlds"),
        f"{settings}; gfx_vsync 0; {frame_limit}; gfx_texture_quality 0; connect {UDP_SERVER}:8303",
        HOME=str(host.log_directory),
        DISPLAY=f":{display_number}",
        SDL_AUDIODRIVER="dummy",
        **({"LP_NUM_THREADS": "1"} if is_rendering else {"GALLIUM_NOOP": "1"}),
    )


def start_clients(site: RoutedSite) -> dict[str, Client]:
    internet = site.internet
    clients = {}
    for name, function, address, server in (
        ("tcp", "connect_tcp", TCP_SERVER, f"{TCP_SERVER}:7000"),
        ("tcp-ipv6", "connect_tcp", IPV6_SERVER, f"[{IPV6_SERVER}]:7000"),
        ("enet", "connect_enet", UDP_SERVER, f"{UDP_SERVER}:7001"),
    ):
        process = start_peer(internet, f"{name}-client", function, address)
        clients[name] = Client(
            server, process, lambda process=process: len(re.findall(r"(?m)^\d+$", process.read_log()))
        )

    turn = internet.start_process(
        *("turn-client", "stdbuf", "-oL", "turnutils_uclient", "-u", "player", "-w", "secret", "-c"),
        *("-n", 12_000, "-z", 50, "-e", TCP_SERVER, "-r", 3480, UDP_SERVER),
    )
    clients["turn"] = Client(
        f"{UDP_SERVER}:3478",
        turn,
        lambda: max(map(int, re.findall(r"tot_recv_msgs=(\d+)", turn.read_log())), default=0),
    )

    quic = internet.start_process(
        *("quic-client", "gtlsclient", "-q", "--download=.", UDP_SERVER, 4433, "https://interop.test/large")
    )
    download = site.directory / "large"
    clients["quic"] = Client(f"{UDP_SERVER}:4433", quic, lambda: download.stat().st_size if download.exists() else 0)

    teeworlds = start_teeworlds_client(internet, "teeworlds-client")
    clients["teeworlds"] = Client(f"{UDP_SERVER}:8303", teeworlds, None)
    return clients

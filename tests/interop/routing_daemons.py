"""Debian's BIRD and FRR, each inside one network namespace."""

from pathlib import Path

from local_cluster import wait_until
from namespace import Namespace

PRIORITY = ("nice", "-n", -15)


def start_bird(host: Namespace, config_path: Path, name: str = "bird") -> Path:
    """Returns the control socket."""
    host.start_process(name, *PRIORITY, "bird", "-f", "-c", config_path, "-s", f"{name}.socket")
    return host.log_directory / f"{name}.socket"


def run_vtysh(host: Namespace, *arguments: object) -> str:
    directory = host.log_directory / "frr"
    return host.run_command("vtysh", "--vty_socket", directory, "--config_dir", directory, *arguments)


def start_frr(host: Namespace, config_path: Path, zebra_options: tuple[str, ...] = ("--v6-rr-semantics",)) -> None:
    """FRR has fixed paths and leaves root for the user `frr`, so a mount namespace gives it directories of its own."""
    directory = host.log_directory / "frr"
    directory.mkdir()
    directory.chmod(0o777)
    (directory / "vtysh.conf").touch()
    script = 'for path in /var/run/frr /var/tmp; do mkdir -p $path; mount --bind "$0" $path; done; exec "$@"'
    for daemon in ("zebra", "bfdd", "staticd", "bgpd"):
        command = (f"/usr/lib/frr/{daemon}", "--config_file=/dev/null", "--vty_port=0", "--log=stdout")
        command += zebra_options if daemon == "zebra" else ()
        host.start_process(daemon, "unshare", "--mount", "sh", "-ec", script, directory, *PRIORITY, *command)
        wait_until((directory / f"{daemon}.vty").exists)
    run_vtysh(host, "-c", "configure", "-c", "bgp route-map delay-timer 1")  # Sessions wait for it; the default is 5 s.
    run_vtysh(host, "--inputfile", config_path)

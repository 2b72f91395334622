"""An operator's first night, from the Debian package alone, with the commands of docs/deployment.md.

Each "machine" is a loopback address with its own copy of its bundle. The test plays systemd: it runs the command of
the installed unit as an unprivileged user, and starts it again when it exits.

    127.0.0.11 .12 .13 trackers      127.0.0.21 .22 filters      127.0.0.1 router, mirror and next hop (the test)
"""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, find_free_base_port, wait_until
from probe_network import CLIENT, Network
from scenario_runner import get_sanitizer_scale

ADDRESSES = {f"tracker-{number}": f"127.0.0.1{number}" for number in (1, 2, 3)}
ADDRESSES |= {f"filter-{number}": f"127.0.0.2{number}" for number in (1, 2)}
UNPRIVILEGED = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}


@pytest.fixture(scope="module")
def root():
    """A directory into which dpkg has installed the package."""
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        root.chmod(0o755)
        subprocess.run(["cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", root], check=True)
        (root / "etc").mkdir()
        (root / "var/lib/dpkg").mkdir(parents=True)
        options = [f"--root={root}", f"--log={root}/dpkg.log", "--force-depends,script-chrootless,not-root,bad-path"]
        subprocess.run(["dpkg", *options, "--install", *root.glob("seawall_*.deb")], check=True)
        yield root


class Site:
    def __init__(self, root: Path, directory: Path) -> None:
        self.root, self.directory = root, directory
        self.environment = {"PATH": f"{root}/usr/bin:/usr/bin:/bin", "SEAWALL_CLUSTER": str(directory)}
        self.base_port = find_free_base_port()
        self.next_hop = ("127.0.0.1", self.base_port + 1)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.threads: dict[str, threading.Thread] = {}

    def run(self, command: str) -> str:
        arguments = {"cwd": self.directory.parent, "env": self.environment, "text": True, "timeout": 180}
        return subprocess.check_output(command, shell=True, **arguments)

    def get_nodes(self):
        return {node["name"]: node for node in json.loads(self.run("seawall status --json"))["nodes"]}

    def enable_unit(self, name: str, bundle: Path) -> None:
        state_directory = Path(tempfile.mkdtemp(dir=self.root / "var/lib"))
        shutil.copytree(bundle, state_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("bundles", "run"))
        if UNPRIVILEGED:
            subprocess.run(["chown", "-R", "65534", state_directory], check=True)
        unit = (self.root / f"usr/lib/systemd/system/seawall-{name.split('-')[0]}@.service").read_text()
        command = re.search("^ExecStart=(.*)", unit, re.MULTILINE)[1].replace("%i", name)
        arguments = shlex.split(command.replace("/var/lib/seawall", str(state_directory)))

        def supervise() -> None:
            while name in self.threads:
                self.processes[name] = subprocess.Popen(arguments, env=self.environment, **UNPRIVILEGED)
                (self.directory.parent / f"{name}.pid").write_text(str(self.processes[name].pid))
                self.processes[name].wait()

        self.threads[name] = threading.Thread(target=supervise)
        self.threads[name].start()

    def power_off(self, name: str) -> None:
        thread = self.threads.pop(name)
        while thread.is_alive():
            self.processes[name].send_signal(signal.SIGKILL)
            thread.join(0.1)


@pytest.fixture
def site(root, tmp_path):
    site = Site(root, tmp_path / "site")
    yield site
    for name in list(site.threads):
        site.power_off(name)


def test_package_has_its_user_dependencies_and_version(root, site):
    assert re.search("^seawall:x:", (root / "etc/passwd").read_text(), re.MULTILINE)
    status = (root / "var/lib/dpkg/status").read_text()
    assert "libsodium" in status and "ca-certificates" in status and "Status: install ok installed" in status
    assert f"Version: {site.run('seawall --version').split()[1]}" in status


def test_router_script_is_executable(root):
    assert (root / "usr/share/seawall/deploy/router/tunnels").stat().st_mode & 0o555 == 0o555


def test_systemd_never_kills_a_node_that_refuses_to_stop(root):
    for role in ("filter", "tracker"):
        unit = (root / f"usr/lib/systemd/system/seawall-{role}@.service").read_text()
        assert re.findall("^Timeout.*", unit, re.MULTILINE) == ["TimeoutStopSec=infinity"]


@pytest.mark.parametrize("action", ["remove", "upgrade"])
def test_only_the_removal_of_the_package_stops_its_nodes(root, tmp_path, action):
    script = (root / "var/lib/dpkg/info/seawall.prerm").read_text().replace("/run/systemd/system", str(tmp_path))
    (tmp_path / "systemctl").symlink_to("/bin/echo")
    output = subprocess.check_output(["/bin/sh", "-c", script, "prerm", action], env={"PATH": tmp_path}, text=True)
    assert output == ("stop seawall-filter@*.service seawall-tracker@*.service\n" if action == "remove" else "")


def test_a_purge_disables_the_units_and_keeps_the_data(root, tmp_path):
    wants = tmp_path / "etc/systemd/system/multi-user.target.wants"
    for directory in (wants, tmp_path / "var/lib/seawall"):
        directory.mkdir(parents=True)
    for name in ("seawall-filter@a.service", "seawall-tracker@b.service", "ssh.service"):
        (wants / name).symlink_to(f"/lib/systemd/system/{name}")
    for action, expected_count in (("upgrade", 3), ("remove", 3), ("purge", 1)):
        script = root / "var/lib/dpkg/info/seawall.postrm"
        subprocess.run([script, action], env=os.environ | {"DPKG_ROOT": str(tmp_path)}, check=True)
        assert len(list(wants.iterdir())) == expected_count
    assert (tmp_path / "var/lib/seawall").is_dir()


def test_installed_lab_runs_the_main_job(root, site, tmp_path):
    scale = get_sanitizer_scale("smoke")
    site.run(f"seawall-lab run {root}/usr/share/seawall/scenarios/smoke.toml --scale {scale} --report smoke.json")
    assert json.loads((tmp_path / "smoke.json").read_text())["passed"]


def test_deploy_push_upgrade_replace_and_query_history(site, tmp_path):
    (tmp_path / "hosts.txt").write_text(
        "".join(f"{name} {name.split('-')[0]} {ADDRESSES[name]}\n" for name in ADDRESSES)
    )
    site.run(
        f"seawall init site --hosts hosts.txt --protect 198.51.100.0/24 --base-port {site.base_port}"
        f" --router 127.0.0.1:{site.base_port} --next-hop 127.0.0.1:{site.base_port + 1}"
    )
    for name, address in ADDRESSES.items():
        site.enable_unit(name, site.directory / "bundles" / address)
    site.run("seawall status --wait 60")

    site.run("sed -i -e 's/^version = 1/version = 2/' -e 's/^mode = \"observe\"/mode = \"enforce\"/' site/rules.toml")
    site.run("seawall rules check site/rules.toml && seawall rules push site/rules.toml")
    network = Network(site)
    network.establish_session(40000)
    network.require_session_everywhere(40000)

    old_pids = {node["pid"] for node in site.get_nodes().values()}
    site.run("""seawall upgrade --restart-command 'kill "$(cat "$SEAWALL_NODE.pid")"'""")
    assert not old_pids & {node["pid"] for node in site.get_nodes().values()}
    network.require_session_everywhere(40000)

    site.power_off("tracker-2")
    site.run("seawall cluster replace tracker-2 --address 127.0.0.32 --second-address 127.0.0.33")
    site.enable_unit("tracker-2", site.directory)
    site.run("seawall status --wait 60")
    wait_until(
        lambda: {(node["session_count"], node["rule_version"]) for node in site.get_nodes().values()} == {(1, 2)}
    )
    network.require_session_everywhere(40000)

    assert f"{CLIENT}:40000" in site.run(f"seawall sessions history --client {CLIENT}")

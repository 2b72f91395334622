import contextlib
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from bfd_responder import BfdResponder
from local_cluster import LocalCluster, wait_until
from monitored_site import MAX_SESSIONS, Site
from selenium import webdriver
from selenium.webdriver.chrome.service import Service


@pytest.fixture
def create_cluster(tmp_path: Path) -> Iterator[Callable[..., LocalCluster]]:
    """Returns a function that runs `seawall init` with extra arguments. The clusters stop when the test ends."""
    clusters: list[LocalCluster] = []

    def create(*init_arguments: object) -> LocalCluster:
        clusters.append(LocalCluster(tmp_path / f"cluster-{len(clusters)}", *init_arguments))
        return clusters[-1]

    yield create
    for cluster in clusters:
        cluster.stop_nodes(*cluster.processes)
        cluster.stop()
    for cluster in clusters:
        for name, log in cluster.read_logs().items():
            print(f"--- {name} ---\n{log[-4000:]}")
            assert "Sanitizer" not in log and "runtime error" not in log and "assertion failed" not in log, name


@pytest.fixture
def cluster(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """A ready cluster of 3 trackers and 2 filters in enforce mode."""
    return create_cluster("--filters", 2).start()


@pytest.fixture
def connect_router() -> Iterator[Callable[[LocalCluster], BfdResponder]]:
    """Returns a function that brings up the BFD sessions of a running cluster."""
    with contextlib.ExitStack() as responders:

        def connect(cluster: LocalCluster) -> BfdResponder:
            responder = responders.enter_context(contextlib.closing(BfdResponder(cluster)))
            wait_until(lambda: all(node.get("connected_router_count") for node in cluster.get_nodes().values()))
            cluster.wait_until_ready()
            return responder

        yield connect


@pytest.fixture
def monitored_site(create_cluster, connect_router) -> Site:
    cluster = create_cluster("--filters", 2, "--max-sessions", MAX_SESSIONS).start()
    return Site(cluster, connect_router(cluster))


@pytest.fixture
def browser() -> Iterator[webdriver.Chrome]:
    """Headless Chromium, with its background network traffic off."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    flags = (
        "headless disable-gpu disable-quic no-first-run disable-background-networking disable-component-update "
        "disable-sync"
    )
    for flag in [*flags.split(), "window-size=1200,900", *(["no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import SEAWALL
from routed_site import RoutedSite
from wide_site import WideSite


@pytest.fixture(autouse=True)
def require_namespaces() -> None:
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("creating network namespaces needs root")


@pytest.fixture
def site(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[RoutedSite]:
    """An indirect parameter "bird" or "frr" selects a WideSite with that daemon."""
    daemon = getattr(request, "param", None)
    monkeypatch.setenv("PATH", str(SEAWALL.parent), prepend=os.pathsep)  # For deploy/router/tunnels.
    with contextlib.ExitStack() as cleanup:
        yield WideSite(tmp_path, cleanup, daemon) if daemon else RoutedSite(tmp_path, cleanup)
    for path in sorted(tmp_path.glob("**/*.log")):
        print(f"--- {path.name} ---\n{path.read_text(errors='replace')[-1500:]}")

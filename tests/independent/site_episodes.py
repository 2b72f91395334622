"""Episodes in which a whole site fails, or a link between two sites."""

import signal
import time
from itertools import combinations, product

from .injector import FaultInjector, list_links_between
from .record import SHORT_TIMEOUT

SITE_EPISODES = (
    "cut_each_site kill_primary_site kill_any_site pause_any_site cut_site_one_way cut_link_between_sites"
).split()
# The other episodes that need no particular layout.
SINGLE_NODE_EPISODES = (
    "kill_primary kill_filter pause_primary pause_any stop_any drain_any upgrade_nodes query_sessions".split()
)
# Longer than a session with the short timeout lasts without a refresh.
OUTAGE_SECONDS = 2.5 * SHORT_TIMEOUT


class SiteEpisodes(FaultInjector):
    def list_site_nodes(self, site: str) -> list[str]:
        return [name for name in self.names if self.cluster.nodes[name].site == site]

    def select_failing_site(self, site: str | None = None) -> tuple[list[str], list[str]]:
        """Records `site`, or a random one, as failing in this episode. Returns its nodes and the others."""
        self.record.episodes[-1].failed_site = site = site or self.generator.choice(self.cluster.sites)
        names = self.list_site_nodes(site)
        return names, [name for name in self.names if name not in names]

    def cut_each_site(self) -> None:
        """Cuts each site off from the others, in an episode of its own. Its router still reaches its nodes."""
        for index, site in enumerate(self.generator.sample(self.cluster.sites, len(self.cluster.sites))):
            if index:
                self.end_episode()
                time.sleep(2)
                self.begin_episode("cut_each_site")
            with self.cut_links(list_links_between(*self.select_failing_site(site))):
                time.sleep(OUTAGE_SECONDS)

    def cut_site_one_way(self) -> None:
        sides = self.generator.sample(self.select_failing_site(), 2)
        with self.cut_links(list(product(*sides))):
            time.sleep(OUTAGE_SECONDS)

    def kill_site(self, site: str | None, disk: str | None, is_cold: bool | None) -> None:
        faults = [self.kill_node(name) for name in self.select_failing_site(site)[0]]
        time.sleep(OUTAGE_SECONDS)
        for fault in self.generator.sample(faults, len(faults)):
            self.restart_node(fault, disk, is_cold)

    def kill_primary_site(self) -> None:
        """The site returns with neither disks nor memory."""
        self.kill_site(self.cluster.nodes[self.find_primary()].site, "empty", is_cold=True)

    def kill_any_site(self) -> None:
        self.kill_site(None, None, None)

    def pause_any_site(self) -> None:
        faults = [self.signal_node("pause", name, signal.SIGSTOP) for name in self.select_failing_site()[0]]
        self.sleep_randomly(2, OUTAGE_SECONDS)
        for fault in faults:
            self.continue_node(fault)

    def cut_link_between_sites(self) -> None:
        """Two sites reach only the third."""
        sites = self.generator.choice(list(combinations(self.cluster.sites, 2)))
        with self.cut_links(list_links_between(*map(self.list_site_nodes, sites))):
            time.sleep(OUTAGE_SECONDS)

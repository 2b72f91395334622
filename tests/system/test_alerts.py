"""Each alert is silent on a healthy cluster and fires for its fault.

    test --packets--> real cluster --/metrics--> recording --> `promtool test rules` with the shipped rule file

The recording is replayed with one scrape per 30 s, so that the rules' own durations pass in a few real seconds.
"""

import json
import os
import re
import subprocess
from pathlib import Path

import monitored_site as faults
import pytest
import yaml
from floods import FLOODS, send_flood
from local_cluster import REPOSITORY, wait_until

ALERT_FILE = REPOSITORY / "deploy/prometheus/alerts.yml"
RULES = yaml.safe_load(ALERT_FILE.read_text())["groups"][0]["rules"]
SCRAPE_INTERVAL_SECONDS = 30

FAULTS = {
    faults.pause_two_trackers: ["SeawallNodeDown", "SeawallQuorumLost", "SeawallReplicationLag", "SeawallNodeNotReady"],
    faults.lose_filter: ["SeawallExpiryHeld"],
    faults.cut_mirror: ["SeawallMirrorSilent"],
    faults.cut_outbound_mirror: ["SeawallMirrorOneSided"],
    faults.bypass_filters_at_router: ["SeawallFiltersBypassed"],
    faults.omit_link_from_mirror: ["SeawallPrefixNotMirrored"],
    faults.fill_table: ["SeawallTableFilling"],
    faults.push_rules_to_unwritable_disk: ["SeawallRuleVersionsDiffer", "SeawallDiskErrors"],
    faults.overflow_sockets: ["SeawallSocketDrops", "SeawallMirrorDrops"],
    faults.pause_every_node: ["SeawallNoFilterInService"],
    faults.stop_router: ["SeawallNoRouter", "SeawallRouterMissing"],
    faults.slow_router_down: ["SeawallBfdSlow"],
    faults.crash_filter: ["SeawallNodeCrashed"],
    faults.break_next_hop: ["SeawallSendFailures"],
    faults.push_observe_mode: ["SeawallNotEnforcing"],
    faults.report_small_buffers: ["SeawallPortProblem"],
    faults.flood_with_invalid_webhook: ["SeawallUnderAttack", "SeawallWebhookFailing"],
    faults.saturate_uplink: ["SeawallUplinkSaturated"],
    faults.break_feed: ["SeawallListOutdated"],
    faults.bypass_filter: ["SeawallBypassed"],
    faults.stop_last_filter: ["SeawallStopRefused"],
    faults.mirror_to_one_tracker: ["SeawallTrackerWithoutMirror"],
    faults.corrupt_table_memory: ["SeawallDigestMismatch"],
}


def run_promtool_test(directory: Path, scrapes: list[dict[str, str]], expectations: list[tuple[int, str, int]]) -> None:
    """Each expectation is a scrape index, an alert name, and 1 if it must have fired by then or 0 if it must not."""
    names = sorted({name for scrape in scrapes for name in scrape})
    test = {
        "interval": f"{SCRAPE_INTERVAL_SECONDS}s",
        "input_series": [
            {"series": name, "values": " ".join(scrape.get(name, "stale") for scrape in scrapes)} for name in names
        ],
        "promql_expr_test": [
            {
                "expr": f'max(max_over_time(ALERTS{{alertname="{alert}",alertstate="firing"}}[1h])) or vector(0)',
                "eval_time": f"{index * SCRAPE_INTERVAL_SECONDS}s",
                "exp_samples": [{"labels": "{}", "value": value}],
            }
            for index, alert, value in expectations
        ],
    }
    path = directory / "alert-test.yml"
    path.write_text(json.dumps({"rule_files": [str(ALERT_FILE)], "evaluation_interval": "30s", "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


@pytest.mark.parametrize("inject_fault", FAULTS, ids=lambda function: function.__name__)
def test_alert_fires_only_after_its_fault(monitored_site, tmp_path, inject_fault):
    if inject_fault is faults.corrupt_table_memory and os.geteuid() != 0:
        pytest.skip("writing to another process's memory needs CAP_SYS_PTRACE")
    monitored_site.record_scrapes(8)
    inject_fault(monitored_site)
    monitored_site.record_scrapes(23)
    expectations = [(7, rule["alert"], 0) for rule in RULES] + [(30, alert, 1) for alert in FAULTS[inject_fault]]
    run_promtool_test(tmp_path, monitored_site.scrapes, expectations)


def test_one_crash_does_not_raise_the_expiry_alert_for_a_long_timeout(monitored_site, tmp_path):
    faults.push_changed_rules(monitored_site, '^short = "30s"', 'short = "1s"')
    faults.crash_filter(monitored_site)
    wait_until(lambda: monitored_site.cluster.get_nodes()["filter-1"]["is_holding"])
    wait_until(lambda: monitored_site.cluster.get_nodes()["filter-1"]["hold_remaining_seconds"] < 12 * 3600 - 2)
    monitored_site.record_scrapes(23)
    run_promtool_test(tmp_path, monitored_site.scrapes, [(22, "SeawallExpiryHeld", 0)])


def test_a_few_lost_packets_raise_no_alert(tmp_path):
    labels = '{job="seawall",node="filter-1",role="filter"}'
    scrapes = [
        {f"seawall_{name}_total{labels}": str(int(index > 3)) for name in ("socket_drops", "send_failures")}
        | {f"seawall_packets_{name}_total{labels}": str(100 * index) for name in ("received", "forwarded")}
        for index in range(12)
    ]
    run_promtool_test(tmp_path, scrapes, [(11, rule["alert"], 0) for rule in RULES])


def test_frequent_edits_between_the_scrapes_of_two_nodes_raise_no_alert(tmp_path):
    scrapes = [
        {
            f'seawall_rule_version{{job="seawall",node="filter-{number}",stage="active"}}': str(10 * index + number)
            for number in (1, 2)
        }
        for index in range(20)
    ]
    run_promtool_test(tmp_path, scrapes, [(19, "SeawallRuleVersionsDiffer", 0)])


def test_a_bypass_beside_gre_mirrors_at_two_trackers_raises_the_alert(tmp_path, request):
    def expect_alert(tapped_counts: list[int]) -> None:
        """`tapped_counts` has each tracker's packets per scrape. The filter receives 10,000."""
        labels = 'job="seawall",prefix="198.51.100.0/24"'
        counts = {f'seawall_prefix_packets_received_total{{{labels},node="filter-1"}}': 10_000} | {
            f'seawall_prefix_packets_tapped_total{{{labels},node="tracker-{number}"}}': count
            for number, count in enumerate(tapped_counts, 1)
        }
        scrapes = [
            {name: str(count * index) for name, count in counts.items()}
            | {'seawall_prefix_sample_period{job="seawall",node="filter-1"}': "1"}
            for index in range(20)
        ]
        run_promtool_test(tmp_path, scrapes, [(19, "SeawallFiltersBypassed", 1)])

    expect_alert([20_000, 0])
    reason = "the alert counts only the busiest tracker"
    request.applymarker(pytest.mark.xfail(raises=subprocess.CalledProcessError, strict=True, reason=reason))
    expect_alert([10_000, 10_000])


def test_an_outage_is_critical():
    severities = {rule["alert"]: rule["labels"]["severity"] for rule in RULES}
    for fault in (faults.pause_every_node, faults.stop_router, faults.break_next_hop):
        assert severities.get(FAULTS[fault][0]) == "critical"


def test_every_alert_has_a_fault_and_a_runbook_entry():
    alerts = {rule["alert"] for rule in RULES}
    assert alerts == {alert for names in FAULTS.values() for alert in names}
    assert alerts == set(
        re.findall(r"^### (Seawall\w+)", (REPOSITORY / "docs/monitoring.md").read_text(), re.MULTILINE)
    )


def test_promtool_accepts_the_metrics_and_the_dashboard_queries(cluster, tmp_path):
    send_flood(cluster, FLOODS["udp"], packets_per_second=5000, seconds=3)  # Some metrics exist only during an attack.
    texts = [faults.read_metrics(cluster.get_monitor_url(name)) for name in ("tracker-1", "filter-1")]
    for text in texts:
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    panels = json.loads((REPOSITORY / "deploy/grafana/dashboard.json").read_text())["panels"]
    queries = [target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]]
    rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "queries.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", ALERT_FILE, tmp_path / "queries.yml"], check=True)
    exported_names = set(re.findall(r"^seawall_\w+", "".join(texts), re.MULTILINE))
    assert set(re.findall(r"seawall_\w+", " ".join(queries))) <= exported_names

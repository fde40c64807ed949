"""The metrics, the alerts and the dashboard, against Prometheus's own tools."""

import json
import re
import subprocess
import time
from pathlib import Path

import pytest
import yaml

from harness import MIB, PAGE, ROOT, machine_swap, wait_until
from harness.container import Container
from harness.prometheus import SHIPPED, Prometheus
from harness.puppet import PUPPET, Puppet
from harness.repeat import Repeat

DASHBOARD = json.loads((ROOT / "deploy/grafana/spillway.json").read_text())
ALERTS = [rule for group in yaml.safe_load((SHIPPED / "alerts.yml").read_text())["groups"]
          for rule in group["rules"]]
GRAFANA_VARIABLES = {"$instance": ".*", "$__rate_interval": "1m", "$__range": "1h"}


def promtool(*arguments, text=None):
    result = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def sample(host, name):
    return float(re.search(rf"^{name} (.*)", host.metrics(), re.MULTILINE)[1])


def dashboard_queries():
    """Each as Grafana would send it, with the labels that its legend needs."""
    for panel in DASHBOARD["panels"]:
        for target in panel.get("targets", []):
            query = re.sub(r"\$\w+", lambda name: GRAFANA_VARIABLES[name[0]], target["expr"])
            yield query, set(re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))


def test_the_rules_pass_their_tests():
    promtool("check", "config", SHIPPED / "prometheus.yml")
    promtool("test", "rules", SHIPPED / "alerts_test.yml")


def test_each_alert_is_tested_and_explained():
    names = [alert["alert"] for alert in ALERTS]
    tested = re.findall(r'alertname="(\w+)"', (SHIPPED / "alerts_test.yml").read_text())
    explained = re.findall(r"^### (\w+)", (ROOT / "docs/alerts.md").read_text(), re.MULTILINE)
    assert set(tested) == set(names) and explained == names
    for alert in ALERTS:
        assert alert["annotations"]["runbook"] == f"docs/alerts.md#{alert['alert'].lower()}"


def pages_the_kernel_has_read():
    return int(re.search(r"^pswpin (.*)", Path("/proc/vmstat").read_text(), re.MULTILINE)[1])


@pytest.mark.swap
def test_a_hosts_totals_are_true_and_outlive_its_borrowers(cleanup, start_cluster):
    cluster = start_cluster(hosts=3, slab="4M")
    host = cluster[0]
    promtool("check", "metrics", text=host.metrics())
    awkward = cluster.directory / 'a "name\\\né'
    awkward.symlink_to(PUPPET)
    at_first = pages_the_kernel_has_read()
    container = cleanup.enter_context(Container(host, 32 * MIB, [awkward]))
    puppet = Puppet(container.process)
    assert not re.search(r"^spillway_container_", host.metrics(), re.MULTILINE), "it has not spilled"
    puppet.do("grow 64", "check")
    wait_until(lambda: re.search(r"^spillway_container_", host.metrics(), re.MULTILINE), "it has series")
    assert re.search(r"^spillway_volume", host.metrics(), re.MULTILINE)
    promtool("check", "metrics", text=host.metrics())

    def count_if_true():
        counted = sample(host, "spillway_host_pages_in_total")
        return counted == pages_the_kernel_has_read() - at_first and counted

    counted = wait_until(count_if_true, "the agent has counted what the kernel has")
    host.restart()  # The new agent must count neither more nor less than the rest.
    wait_until(lambda: len(host.status()["borrowers"]) == len(machine_swap.areas()), "the areas are back")
    at_restart = pages_the_kernel_has_read()
    began = time.monotonic()
    puppet.do("check")
    assert container.finish().status == 0
    machine_swap.turn_off()
    wait_until(lambda: not host.status()["borrowers"], "the areas have gone")
    at_last = pages_the_kernel_has_read()
    pages = sample(host, "spillway_host_pages_in_total")
    assert 32 * MIB // PAGE <= at_last - at_restart <= pages <= at_last - at_first - counted
    waits = sample(host, "spillway_host_fault_wait_seconds_count")
    assert 0 < waits <= pages
    assert 0 < sample(host, "spillway_host_fault_wait_seconds_sum") / waits < time.monotonic() - began


def test_prometheus_finds_the_cluster_serves_the_dashboard_and_raises_an_alert(
        cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="4M", refusal_grace_seconds=1)
    prometheus = cleanup.enter_context(Prometheus(cluster[0]))
    device = start_device(cluster[0], 8 * MIB)
    device.fill()
    prometheus.wait_until_ready()
    wait_until(lambda: prometheus.value("sum(up)") == 3, "all hosts are scraped", 60, interval=0.2)
    with Repeat(device.read):
        wait_until(lambda: prometheus.value("count(rate(spillway_donor_reclaims_total[1m]))") == 3
                   and prometheus.value("sum(rate(spillway_volume_faults_total[1m]))"),
                   "there are rates", interval=0.2)
    assert prometheus.value("sum(spillway_volume_remote_bytes)") == device.size
    assert prometheus.value("sum(spillway_donor_lent_bytes)") >= 2 * device.size

    queries = dict(dashboard_queries())
    named = re.findall(r"spillway_\w+", " ".join([*queries, *(alert["expr"] for alert in ALERTS)]))
    # No container is paged here, so those metrics are declared and have no series.
    of_containers = re.findall(r"# TYPE (spillway_container_\w+)", cluster[0].metrics())
    assert set(named) - prometheus.metric_names() - set(of_containers) == set()
    for query, legend in queries.items():
        result = prometheus.query(query)
        assert result, f"{query} shows nothing"
        assert all(legend <= labels.keys() and value >= 0 for labels, value in result), query
    assert [rule["health"] for rule in prometheus.rules()] == ["ok"] * len(ALERTS)
    assert prometheus.firing() == set()

    for donor in cluster[1:]:
        donor.kill()
    assert subprocess.run(["nbdcopy", device.uri, "null:"], capture_output=True).returncode != 0
    device.process.terminate()  # The alert must not depend on its being there for the next scrape.
    wait_until(lambda: "SpillwayPagesLost" in prometheus.firing(), "the alert fires", interval=0.2)
    assert "needed pages that were lost" in cluster[0].log.read_text()


@pytest.mark.swap
def test_received_bytes_include_the_pages_that_came_in(start_cluster, start_puppet):
    host = start_cluster(hosts=3, slab="4M")[0]
    _, puppet = start_puppet(host)
    puppet.do("check")
    paged_in = host.borrowed("pages_in") * PAGE
    assert host.borrowed("received_bytes") >= paged_in > 16 * MIB

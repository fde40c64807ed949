"""Bug 1183: `spillway doctor` says whether this host's pages would survive the loss of a zone."""

import re

import pytest

from harness import spillway


@pytest.mark.parametrize("zones, verdict", [("abbb", "warn"), ("aaaa", "warn"), ("-abc", "warn"),
                                            ("aabb", "ok"), ("ab--", "ok"), ("----", "ok")])
def test_the_doctor_counts_zones(start_cluster, zones, verdict):
    cluster = start_cluster(hosts=len(zones), racks=len(zones))
    for host, zone in zip(cluster.hosts, zones):
        if zone != "-":
            host.configure(zone=zone)
            host.restart()
    report = spillway("doctor", "--agent", cluster[0].socket, check=False).stdout
    assert re.findall(r"(?m)^(\w+) +peers .* of room", report) == [verdict], report

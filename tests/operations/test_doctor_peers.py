"""`spillway doctor` passes only a pool in which this host's pages would get their protection."""

import re

import pytest


def verdicts_on_peers(host):
    report = host.command("doctor", check=False).stdout
    print(report)
    return re.findall(r"(?m)^(\w+) +peers ", report)


@pytest.mark.parametrize("racks, verdict", [("xaaaabc", "warn"), ("xaabbcc", "ok")])
def test_no_rack_counts_for_more_than_a_stripe_can_lose(start_cluster, racks, verdict):
    cluster = start_cluster(hosts=len(racks), protection="4+2")
    for host, rack in zip(cluster.hosts, racks):
        host.configure(rack=rack)
        host.restart()
    assert verdicts_on_peers(cluster[0]) == ["ok", verdict]


def test_a_host_with_a_name_outside_ascii_does_not_count_itself(start_cluster):
    cluster = start_cluster(hosts=2)
    cluster[0].configure(host="n\u0153ud")
    cluster[0].restart()
    assert verdicts_on_peers(cluster[0]) == ["ok", "warn"]


def test_it_fails_if_no_other_host_offers_anything(start_cluster):
    cluster = start_cluster(hosts=3)
    for host in cluster[1:]:
        host.lend("0")
    assert verdicts_on_peers(cluster[0]) == ["FAIL"]

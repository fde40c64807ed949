"""Bug 2149."""

from harness import MIB, spillway, wait_until
from harness.checks import assert_same, needs_root

pytestmark = needs_root


def test_cluster_up_resumes_a_cluster_whose_agents_have_all_died(start_cluster, start_device):
    cluster = start_cluster(hosts=3, racks=3, lend="64M", slab="2M", disk_limit=0)
    device = start_device(cluster[0], 8 * MIB)
    data = device.fill()
    addresses = [host.status()["listen"] for host in cluster.hosts]
    for host in cluster.hosts:
        host.kill()
    wait_until(lambda: not cluster.serving(), "the agents have ended")

    spillway("cluster", "up", "--dir", cluster.directory, "--hosts=3", "--racks=3", "--lend=64M", "--slab=2M")

    assert [host.status()["listen"] for host in cluster.hosts] == addresses
    assert_same(device.read(), data)

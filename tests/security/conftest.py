import pytest

from harness import MIB
from harness.checks import assert_same


@pytest.fixture
def cluster(start_cluster):
    """A borrower's host and exactly two donors, so that each donor has a copy of every page."""
    return start_cluster(hosts=3, lend="32M", slab="1M", reserve_percent=0)


@pytest.fixture
def secret(cluster):
    return (cluster.directory / "secret").read_bytes().strip()


@pytest.fixture
def victim(cluster, start_device):
    """A device whose data must all still be there after the test, as must every agent."""
    device = start_device(cluster[0], 4 * MIB)
    data = device.fill()
    yield device
    assert_same(device.read(), data)
    assert cluster.serving() == cluster.hosts

import pytest


@pytest.fixture
def cluster(start_cluster):
    """The container's host and four donors, with slabs small enough for every donor to get some."""
    return start_cluster(hosts=5, lend="1G", slab="4M")

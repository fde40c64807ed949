import os

import pytest

from harness import machine_swap
from harness.checks import give_up


@pytest.fixture(autouse=True)
def reserved_swap(request):
    """Gives a test that is marked `swap` the machine's swap, until its clusters have been stopped."""
    if not request.node.get_closest_marker("swap"):
        yield
        return
    if os.geteuid() != 0:
        give_up("SWAP IS UNTESTED: it needs root")
    try:
        with machine_swap.reserved():
            yield
    except machine_swap.SwapUnavailable as reason:
        give_up(f"SWAP IS UNTESTED: {reason}")


@pytest.fixture
def cluster(start_cluster):
    """The container's host and four donors, with slabs small enough for every donor to get some."""
    return start_cluster(hosts=5, lend="1G", slab="4M", engine="swap")

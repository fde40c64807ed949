import contextlib
import itertools
import os

import pytest

from harness import Cluster, Device, machine_swap, shared_cluster
from harness.checks import assert_no_crash, give_up
from harness.gist import pytest_runtest_makereport, pytest_terminal_summary
from harness.vm_outcome import GuestStatus

__all__ = ["pytest_runtest_makereport", "pytest_terminal_summary"]


def spread_by_file(guests):
    """Gives each a place from 0 to 1, so that one file's guests with many processors do not all run at once."""
    files = [list(group) for _, group in itertools.groupby(guests, lambda item: item.path)]
    return {item: i / len(file) for file in files for i, item in enumerate(file)}


def pytest_collection_modifyitems(items):
    places = spread_by_file([item for item in items if item.get_closest_marker("guest")])
    items.sort(key=lambda item: (not item.get_closest_marker("lengthy"), places.get(item, 0)))


def pytest_assertrepr_compare(op, left, right):
    """Or pytest would cut short what a guest says of its failure."""
    values = left if isinstance(left, list) else [left]
    return [f"{left!r} {op} {right!r}"] if any(isinstance(value, GuestStatus) for value in values) else None


@pytest.fixture(autouse=True)
def reserved_swap(request):
    """Gives a test that is marked `swap` the machine's swap, until its clusters have been stopped."""
    marks = {mark.name for mark in request.node.iter_markers()}
    if "swap" not in marks or ("shares_cluster" in marks and shared_cluster.is_up()):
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
def cleanup():
    """An ExitStack that unwinds when the test ends."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(cleanup):
    """Takes Cluster's arguments. It ends with the test, which fails if an agent crashed."""

    def start(**options):
        cluster = cleanup.enter_context(Cluster(**options))
        cleanup.callback(lambda: assert_no_crash(cluster.logs()))
        return cluster

    return start


@pytest.fixture
def start_device(cleanup):
    """Takes Device's arguments. The device ends with the test, which fails if it crashed."""

    def start(*arguments, **options):
        device = Device(*arguments, **options)
        cleanup.callback(lambda: assert_no_crash(device.log.read_text()))
        return cleanup.enter_context(device)

    return start

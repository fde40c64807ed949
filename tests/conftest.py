import contextlib
import itertools
import os
import platform
import re

import pytest

from harness import Cluster, Device
from harness.checks import assert_no_crash, give_up

OLDEST_KERNEL = (6, 18)


def spread_by_file(guests):
    """Gives each a place from 0 to 1, so that one file's guests with many processors do not all run at once."""
    files = [list(group) for _, group in itertools.groupby(guests, lambda item: item.path)]
    return {item: i / len(file) for file in files for i, item in enumerate(file)}


@pytest.hookimpl(tryfirst=True)  # Before -m chooses.
def pytest_collection_modifyitems(items):
    for item in items:
        if "machine_can_page" in item.fixturenames:
            item.add_marker("pager")
    places = spread_by_file([item for item in items if item.get_closest_marker("guest")])
    items.sort(key=lambda item: (not item.get_closest_marker("lengthy"), places.get(item, 0)))


@pytest.fixture
def cleanup():
    """An ExitStack that unwinds when the test ends."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(cleanup, request):
    """Takes Cluster's arguments. It ends with the test, which fails if an agent crashed."""

    def start(**options):
        if request.node.get_closest_marker("pager"):
            options.setdefault("engine", "userfaultfd")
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


@pytest.fixture
def machine_can_page():
    """For a test of the userfaultfd pager. It gives the test the mark `pager`."""
    release = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))
    if os.geteuid() != 0 or release < OLDEST_KERNEL:
        give_up("PAGING IS UNTESTED: it needs root and Linux 6.18 or later")

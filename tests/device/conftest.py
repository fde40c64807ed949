import pytest

from harness import Device
from harness.checks import assert_no_crash


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=5, lend="256M", slab="4M")


@pytest.fixture
def start_device(cleanup):
    """Takes Device's arguments. The device ends with the test, which fails if it crashed."""

    def start(*arguments, **options):
        device = Device(*arguments, **options)
        cleanup.callback(lambda: assert_no_crash(device.log.read_text()))
        return cleanup.enter_context(device)

    return start

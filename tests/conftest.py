import contextlib

import pytest

from harness import Cluster
from harness.checks import assert_no_crash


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

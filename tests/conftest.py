import contextlib
import re

import pytest

from harness import Cluster

CRASH = re.compile(r"broken invariant|Sanitizer|runtime error|terminate called")


@pytest.fixture
def cleanup():
    """An ExitStack that unwinds when the test ends."""
    with contextlib.ExitStack() as stack:
        yield stack


def check_logs(cluster):
    logs = cluster.logs()
    print(logs[-20000:])  # pytest shows this only beside a failure.
    assert not CRASH.search(logs), "an agent crashed"


@pytest.fixture
def start_cluster(cleanup):
    """Takes Cluster's arguments. The cluster ends with the test, which fails if an agent crashed."""

    def start(**options):
        cluster = cleanup.enter_context(Cluster(**options))
        cleanup.callback(check_logs, cluster)
        return cluster

    return start

"""Bugs 2025 and 2235."""

import resource
import time

import pytest

from harness import MIB
from harness.container import Container
from harness.puppet import PUPPET, Puppet

pytestmark = pytest.mark.swap


def test_an_agent_that_can_open_no_file_neither_kills_a_job_nor_lifts_its_limit(cluster, cleanup):
    puppet = Puppet(cleanup.enter_context(Container(cluster[0], 64 * MIB, [PUPPET])).process)
    puppet.do("grow 128")
    agent = cluster[0].pid
    usual = resource.prlimit(agent, resource.RLIMIT_NOFILE)
    resource.prlimit(agent, resource.RLIMIT_NOFILE, (3, usual[1]))
    try:
        time.sleep(3)  # The agent looks at each container several times a second.
        puppet.do("check")
        assert puppet.bytes_out() >= 48 * MIB
    finally:
        resource.prlimit(agent, resource.RLIMIT_NOFILE, usual)
    puppet.do("check")

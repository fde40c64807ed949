"""Loans that are called from several containers, all of which keep using their memory."""

import subprocess
from contextlib import ExitStack

import pytest

from harness import MIB, wait_until
from harness.container import Container
from harness.program import SPILLWAY
from harness.puppet import PROGRAMS, Puppet

pytestmark = [pytest.mark.swap, pytest.mark.alone, pytest.mark.long]


def test_busy_containers_give_their_loans_back_in_time(start_cluster):
    host = start_cluster(hosts=4, lend="1G", engine="swap", lend_locally="128M", loan_return_rate="100M")[0]
    with ExitStack() as stack:
        puppets = [Puppet(stack.enter_context(Container(host, 64 * MIB, [PROGRAMS / "puppet"])).process) for _ in range(4)]
        for puppet in puppets:
            puppet.do("grow 88", "check")
        for puppet in puppets:
            puppet.send(*["write", "check"] * 1000)
        wait_until(lambda: host.status()["local_used_bytes"] >= 80 * MIB, "the loans are in use")
        subprocess.run([SPILLWAY, "reclaim", "--agent", host.socket, "10G"], check=True, timeout=2)

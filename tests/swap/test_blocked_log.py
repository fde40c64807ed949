"""A log that cannot be written costs lines of the log, and nothing else."""

import contextlib
import fcntl
import os
import time

import pytest

from harness import MIB, PAGE, SPILLWAY, wait_until
from harness.process import start_pausable
from harness.puppet import PUPPET, Puppet

pytestmark = pytest.mark.swap


@pytest.fixture
def log(cleanup):
    """The two ends of a pipe of one page."""
    ends = os.pipe()
    fcntl.fcntl(ends[1], fcntl.F_SETPIPE_SZ, PAGE)
    for end in ends:
        cleanup.callback(os.close, end)
    os.set_blocking(ends[0], False)
    return ends


def fill(log):
    with open(f"/proc/self/fd/{log[1]}", "wb", buffering=0) as another:
        os.set_blocking(another.fileno(), False)
        while another.write(b"\n"):
            pass


def read_on(log, text):
    with contextlib.suppress(BlockingIOError):
        text += os.read(log[0], PAGE)
    return text


def restart_logging_to(log, host, cleanup):
    host.kill()
    agent = cleanup.enter_context(start_pausable([SPILLWAY, "agent", "--config", host.config], stderr=log[1]))
    cleanup.callback(agent.kill)
    wait_until(lambda: host.command("status", check=False).returncode == 0, "it serves")


def test_a_job_outlives_a_donor_while_its_hosts_log_is_full(cluster, contain, cleanup, log):
    restart_logging_to(log, cluster[0], cleanup)
    puppet = Puppet(contain(64 * MIB, PUPPET).process)
    puppet.do("grow 128")
    fill(log)
    donor = cluster.fullest_donor()
    donor.kill()
    puppet.do("write", "check")
    assert puppet.bytes_out() >= 48 * MIB
    text = bytearray()
    wait_until(lambda: donor.name.encode() in read_on(log, text), "the delayed lines arrive")


def test_a_donor_reclaims_while_its_log_is_full(cluster, spilling, cleanup, log):
    donor = cluster.fullest_donor()
    restart_logging_to(log, donor, cleanup)
    fill(log)
    began = time.monotonic()
    for command in (["reload"], ["reclaim", "1G"], ["status"]):
        donor.command(*command, timeout=10)
    assert time.monotonic() - began < 10
    spilling[1].do("check")

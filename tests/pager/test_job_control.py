"""A shell hears of a stop only when every thread has stopped, which one that pins pages cannot."""

import ctypes
import os
import signal
import time

import pytest

from harness import MIB, process, wait_until
from harness.puppet import PROGRAMS, PUPPET, Puppet


@pytest.fixture
def pager(contain, cleanup):
    """Beside FUSE, and busy evicting for one process, while another is stopped."""
    container = contain(64 * MIB, "sh", "-c", f"sh -c 'kill -STOP $$' & exec {PUPPET}",
                        wrapper=[PROGRAMS / "beside_fuse"])
    puppet = Puppet(container.pager)
    puppet.do("grow 256")
    for _ in range(1000):
        puppet.send("check")
    cleanup.callback(container.pager.send_signal, signal.SIGCONT)
    return container.pager.pid


def parent_hears_of_the_stop(pager):
    wait_until(lambda: process.state(pager) == "T", "its first thread has stopped", interval=0.002)
    deadline = time.monotonic() + 5
    while not (report := os.waitid(os.P_PID, pager, os.WSTOPPED | os.WNOHANG)):
        if time.monotonic() > deadline:
            break
        time.sleep(0.002)
    return report is not None


@pytest.mark.long  # Each round takes 3 s, and few meet a pin.
def test_run_stops_wholly_after_it_was_resumed_for_a_loan(pager):
    for _ in range(25):
        assert ctypes.CDLL(None).sigqueue(pager, signal.SIGCONT, None) == 0  # As an agent does.
        assert parent_hears_of_the_stop(pager)


@pytest.mark.repeats
def test_a_parent_hears_of_every_stop_from_outside(pager):
    for _ in range(100):
        os.kill(pager, signal.SIGSTOP)
        if not parent_hears_of_the_stop(pager):
            pytest.xfail("bug 345: a thread that pins pages cannot stop")
        os.kill(pager, signal.SIGCONT)
        time.sleep(0.01)

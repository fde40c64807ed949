"""A cgroup's owner may write its limit at any time, though the pager has put another in its place."""

import os
import signal
import subprocess
import time

import pytest

from harness import MIB, SPILLWAY, process, wait_until
from harness.cgroup import Cgroup
from harness.puppet import PUPPET, Puppet

LIMIT = 128 * MIB


@pytest.fixture
def attach(cleanup, cluster):
    def start(limit, *options):
        cgroup = cleanup.enter_context(Cgroup.create(limit))
        pipes = cleanup.enter_context(subprocess.Popen(
            cgroup.wrap([PUPPET]), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        puppet = Puppet(pipes)
        pager = cleanup.enter_context(subprocess.Popen(
            [SPILLWAY, "attach", "--announce", "--agent", cluster[0].socket, "--cgroup", cgroup.path,
             *options], stdout=subprocess.PIPE, text=True))
        cleanup.callback(pager.kill)
        assert pager.stdout.readline() == "attached\n"
        return pager, puppet

    return start


def limit_of(puppet):
    return int(puppet.cgroup.limit_file.read_text())


@pytest.fixture
def on_loan(cluster, attach):
    cluster[0].configure(lend_locally="256M", loan_return_rate="560M")
    cluster[0].restart()
    pager, puppet = attach(LIMIT)
    puppet.do("grow 80")
    wait_until(lambda: limit_of(puppet) > LIMIT, "it has a loan")
    puppet.do("grow 160")
    wait_until(lambda: puppet.ask("check") == "ok" and puppet.cgroup.uncached_bytes() > 200 * MIB,
               "it uses the loan")
    return pager, puppet


@pytest.mark.parametrize("limit", [LIMIT, LIMIT + 32 * MIB], ids=["the same", "a higher one"])
def test_a_limit_can_be_written_during_a_loan(on_loan, limit):
    _, puppet = on_loan
    puppet.cgroup.limit_file.write_text(str(limit))
    puppet.do("check")
    wait_until(lambda: limit_of(puppet) == limit + 256 * MIB, "the loan comes on top of it")
    assert puppet.cgroup.oom_kills() == 0


@pytest.mark.xfail(reason="bug 54: only a running pager can give a loan back", strict=False)
def test_a_limit_can_be_written_during_a_loan_while_the_pager_is_paused(on_loan):
    pager, puppet = on_loan
    process.stop(pager.pid)
    puppet.cgroup.limit_file.write_text(str(LIMIT))


def test_a_paused_pager_holds_no_writer_for_long_and_loses_nothing_by_it(on_loan):
    pager, puppet = on_loan
    process.stop(pager.pid)
    subprocess.run(["sh", "-c", f'echo {LIMIT} >"$0"', puppet.cgroup.limit_file], timeout=15)
    pager.send_signal(signal.SIGCONT)
    puppet.do("check")


def test_a_dead_watchdog_holds_nobody(on_loan):
    pager, puppet = on_loan
    os.kill(process.watchdog_of(pager.pid), signal.SIGKILL)
    subprocess.run(["cat", puppet.cgroup.limit_file], timeout=10, check=True)


def test_a_total_that_is_lowered_to_the_resident_size_holds(attach):
    _, puppet = attach(4 * LIMIT, "--memory", "128M")
    wait_until(lambda: limit_of(puppet) == LIMIT, "the limit is the resident size")
    puppet.cgroup.limit_file.write_text(str(LIMIT))
    time.sleep(0.5)
    puppet.send("grow 200")
    wait_until(lambda: not puppet.cgroup.pids(), "it is killed past its new total", 10)


def test_no_other_write_is_taken_for_that(attach):
    _, puppet = attach(4 * LIMIT, "--memory", "128M")
    puppet.do("grow 200")
    for _ in range(30):
        puppet.cgroup.limit_file.write_text(str(4 * LIMIT))
        wait_until(lambda: limit_of(puppet) == LIMIT, "the limit is the resident size")
        with pytest.raises(OSError):
            puppet.cgroup.limit_file.write_text("no number")
    time.sleep(0.5)
    puppet.do("check")

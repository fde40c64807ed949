"""A cgroup's owner may write its limit at any time, though the pager has put another in its place."""

import os
import signal
import subprocess
import time

import pytest

from harness import MIB, SPILLWAY, process, wait_until
from harness.cgroup import Cgroup
from harness.puppet import PUPPET, Puppet, preloading

LIMIT = 128 * MIB


@pytest.fixture
def attach(cleanup, cluster):
    def start(limit, *options, wrapper=()):
        cgroup = cleanup.enter_context(Cgroup.create(limit))
        pipes = cleanup.enter_context(subprocess.Popen(
            cgroup.wrap([PUPPET]), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        puppet = Puppet(pipes)
        pager = cleanup.enter_context(subprocess.Popen(
            [*wrapper, SPILLWAY, "attach", "--announce", "--agent", cluster[0].socket, "--cgroup", cgroup.path,
             *options], stdout=subprocess.PIPE, text=True))
        cleanup.callback(pager.kill)
        assert pager.stdout.readline() == "attached\n"
        return pager, puppet

    return start


def limit_of(puppet):
    return int(puppet.cgroup.limit_file.read_text())


@pytest.fixture
def may_borrow(cluster, attach):
    cluster[0].configure(lend_locally="256M", loan_return_rate="560M")
    cluster[0].restart()
    return attach(LIMIT)


def use_a_loan(puppet):
    puppet.do("grow 80")
    wait_until(lambda: limit_of(puppet) > LIMIT, "it has a loan")
    puppet.do("grow 160")
    wait_until(lambda: puppet.ask("check") == "ok" and puppet.cgroup.uncached_bytes() > 200 * MIB,
               "it uses the loan")


@pytest.fixture
def on_loan(may_borrow):
    use_a_loan(may_borrow[1])
    return may_borrow


@pytest.mark.parametrize("limit", [LIMIT, LIMIT + 32 * MIB], ids=["the same", "a higher one"])
def test_a_limit_can_be_written_during_a_loan(on_loan, limit):
    _, puppet = on_loan
    puppet.cgroup.limit_file.write_text(str(limit))
    puppet.do("check")
    wait_until(lambda: limit_of(puppet) == limit + 256 * MIB, "the loan comes on top of it")
    assert puppet.cgroup.oom_kills() == 0


@pytest.mark.parametrize("paused", ["pager", "watchdog"])
def test_a_limit_can_be_written_during_a_loan_while_one_is_paused(on_loan, paused):
    pager, puppet = on_loan
    if paused == "pager":
        process.stop(pager.pid)
    else:
        os.kill(process.watchdog_of(pager.pid), signal.SIGSTOP)
    subprocess.run(["sh", "-c", f'echo {LIMIT} >"$0"', puppet.cgroup.limit_file], timeout=30, check=True)
    puppet.do("check")


def write_while_held(pager, puppet):
    with process.held(pager.pid):
        return subprocess.run(["sh", "-c", f'echo {LIMIT} >"$0"', puppet.cgroup.limit_file], timeout=15)


@pytest.mark.xfail(reason="bug 54: only a running pager can give a loan back", strict=False)
def test_a_limit_can_be_written_during_a_loan_while_a_debugger_holds_the_pager(on_loan):
    assert write_while_held(*on_loan).returncode == 0


@pytest.mark.xfail(reason="bug 54: only the opening of the file can be held", strict=False)
def test_a_limit_can_be_written_during_a_loan_to_a_file_that_is_open_already(may_borrow):
    _, puppet = may_borrow
    with puppet.cgroup.limit_file.open("wb", buffering=0) as file:
        use_a_loan(puppet)
        file.write(str(LIMIT).encode())
    puppet.do("check")


def test_a_held_pager_holds_no_writer_for_long_and_loses_nothing_by_it(on_loan):
    write_while_held(*on_loan)
    on_loan[1].do("check")


@pytest.mark.parametrize("paused", [False, True], ids=["running pager", "paused pager"])
def test_a_dead_watchdog_holds_nobody(on_loan, paused):
    pager, puppet = on_loan
    if paused:
        process.stop(pager.pid)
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


@pytest.mark.alone
def test_the_later_of_two_quick_writes_is_the_total(attach):
    """The library makes the pager's own write take 5 ms to land."""
    _, puppet = attach(4 * LIMIT, "--memory", "128M", wrapper=preloading("slow_limit_writes"))
    wait_until(lambda: limit_of(puppet) == LIMIT, "the limit is the resident size")
    with puppet.cgroup.limit_file.open("wb", buffering=0) as file:
        file.write(b"160M")
        time.sleep(0.002)
        file.write(b"512M")
    wait_until(lambda: limit_of(puppet) == LIMIT, "the limit is the resident size again")
    puppet.do("grow 300", "check")


@pytest.mark.xfail(reason="bug 143: a cgroup's limit has no compare-and-swap", strict=False)
def test_so_is_a_write_that_lands_just_before_the_pagers_own(attach, tmp_path):
    trigger = tmp_path / "stall"
    _, puppet = attach(4 * LIMIT, "--memory", "128M",
                       wrapper=(*preloading("slow_limit_writes"), f"STALL_TRIGGER={trigger}"))
    wait_until(lambda: limit_of(puppet) == LIMIT, "the limit is the resident size")
    trigger.touch()
    puppet.cgroup.limit_file.write_text("160M")
    wait_until(lambda: not trigger.exists(), "the pager is about to write")
    puppet.cgroup.limit_file.write_text("512M")
    wait_until(lambda: limit_of(puppet) == LIMIT, "the limit is the resident size again")
    puppet.do("grow 300", "check")

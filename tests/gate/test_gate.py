"""A slice of the gate that gives the same answer every time: one processor, and private pages.

`python3 -m gate` runs all of it. See journal/gate.md.
"""

import signal

import pytest

from gate.guests import SCRIPT, run_script, run_trials
from gate.trials import KERNELS, Trial, least_limit_mib
from harness import MIB

pytestmark = [pytest.mark.guest, pytest.mark.timeout(1000)]

KILLED = 128 + signal.SIGKILL


@pytest.mark.parametrize("kernel", KERNELS)
def test_a_stall_kills_only_under_the_least_limit(kernel, tmp_path):
    def stall(threads, huge_pages, limit_mib=None):
        return Trial(kernel, processors=1, mglru=False, huge_pages=huge_pages, high=not limit_mib, fault="stopped",
                     job="private", threads=threads, limit_mib=limit_mib or least_limit_mib(threads, huge_pages),
                     protected=not limit_mib)

    trials = [stall(1, False, limit_mib=8), stall(1, True), stall(32, False)]
    too_small, huge, many = run_trials(trials, tmp_path / "console")
    print((tmp_path / "console").read_text())
    assert (too_small.verdict, huge.verdict, many.verdict) == ("killed", "lived", "lived")
    assert "on their way out" in too_small.cause()
    assert huge.writeback > 16 * MIB, "the queues were not filled"


def crowd_out(device, swap_size):
    """The donors hold 80 MiB of pages, and the local disk none."""
    commands = SCRIPT.with_name("swap_size.sh").read_text() + f"crowd_out {device}"
    return run_script(commands, "6.12", seconds=900,
                      settings=[f'swap_size = "{swap_size}"', 'borrow_limit = "160M"', "disk_limit = 0"])


@pytest.mark.long
def test_a_job_waits_for_room_if_swap_size_covers_all_allowances(capsys):
    assert crowd_out("/dev/urandom", swap_size="256M") == 0
    assert "the job waits" in capsys.readouterr().out


@pytest.mark.long
@pytest.mark.parametrize("swap_size, status", [("256M", 0), ("96M", KILLED)])
def test_pages_of_zeros_take_slots_though_they_take_no_room(swap_size, status):
    assert crowd_out("/dev/zero", swap_size) == status

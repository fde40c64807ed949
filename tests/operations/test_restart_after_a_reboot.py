"""A donor that restarts is soon told again of a host that has rebooted."""

import time

import pytest

from harness import MIB, wait_until
from harness.reboot import PROMISED, cut_power


@pytest.mark.idle
@pytest.mark.long
def test_the_dead_of_an_old_reboot_hold_up_no_drain_of_a_restarted_donor(start_cluster, start_device):
    borrower, donor, _ = start_cluster(hosts=3, lend="64M", slab="4M")
    borrower.ensure_hardware()
    device = start_device(borrower, 8 * MIB)
    device.fill()
    cut_power(borrower, boot="earlier")
    device.kill()
    borrower.restart()
    wait_until(lambda: donor.status()["retained_bytes"], "the donor has the report", seconds=PROMISED)
    time.sleep(130)  # Unasked, the agent then repeats it less often than every 30 s.
    for _ in range(2):  # The second begins just after a report.
        donor.start()
        donor.command("drain", "--timeout=25")

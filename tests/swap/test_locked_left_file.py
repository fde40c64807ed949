"""Bug 1185: a program with no limit locks a file that an ended job has left in swap."""

import pytest

from harness.puppet import PROGRAMS
from swap.guests import run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("kernel", ["6.1", "6.12"])
def test_an_ended_jobs_file_can_be_locked(kernel):
    assert run_checks("real_host.sh", """
        start_lone_host
        for sizes in '--memory 16M' '--memory 16M --total 64M'; do
          spillway run $sizes -- sh -c 'yes | head -c 33554432 >/dev/shm/left'
          timeout -s KILL 60 lock_file /dev/shm/left || fail "the status is $?"
          yes | head -c 33554432 | cmp - /dev/shm/left
          rm /dev/shm/left
          await '! ls -d "$top"/spillway-[0-9]* >/dev/null'
        done
        """, kernel, ["nbd"], cluster=None, programs=[PROGRAMS / "lock_file"], processors=2) == 0

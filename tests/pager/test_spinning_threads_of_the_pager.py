"""Linux 6.12 keeps no time for ordinary threads on a processor that came online after boot, as all
but the guest's first do."""

import pytest

from harness.vm import run_in_vm

pytestmark = pytest.mark.guest

SPIN_IN_A_SCAN = """
LD_PRELOAD=/bin/libspinning_scan.so spillway run --memory 32M -- \
  env -u LD_PRELOAD hazards write_then_read 32 2>/tmp/log
status=$?
cat /tmp/log
[ $status = 0 ] && grep -q 'the spin has ended' /tmp/log
"""


@pytest.fixture
def machine_can_page():
    """The guest can, whatever this machine is."""


def test_real_time_thread_that_spins_lets_a_pinned_one_run():
    """Bug 344."""
    assert run_in_vm(SPIN_IN_A_SCAN) == 0

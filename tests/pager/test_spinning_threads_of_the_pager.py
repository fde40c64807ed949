"""Linux 6.12 keeps no time for ordinary threads on a processor that came online after boot, as all
but the guest's first do."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from pager.guests import run_in_vm

pytestmark = pytest.mark.guest

SPIN_IN_A_SCAN = """
LD_PRELOAD=/bin/libspinning_scan.so spillway run --memory 32M -- \
  env -u LD_PRELOAD hazards write_then_read 32 2>/tmp/log
status=$?
cat /tmp/log
[ $status = 0 ] && grep -q 'the spin has ended' /tmp/log
"""
STILL_SPINS = 17
SPIN_ON_THE_ONLY_PROCESSOR = f"""
taskset -c $(($(nproc) - 1)) env LD_PRELOAD=/bin/libspinning_scan.so spillway run --memory 32M -- \
  env -u LD_PRELOAD hazards write_then_read 32 2>/tmp/log &
until grep -q 'the spin begins' /tmp/log; do sleep 1; done
sleep 6
grep -q 'the spin has ended' /tmp/log || {{ kill -9 $!; exit {STILL_SPINS}; }}
wait $!
"""


@pytest.fixture
def machine_can_page():
    """The guest can, whatever this machine is."""


def test_real_time_thread_that_spins_lets_a_pinned_one_run():
    """Bug 344."""
    assert run_in_vm(SPIN_IN_A_SCAN) == 0


@pytest.mark.xfail(reason="bug 344: the thread that would end the spin gets no turn either",
                   raises=KnownFailure, strict=False)
def test_it_does_so_though_the_pager_may_use_no_other_processor():
    status = run_in_vm(SPIN_ON_THE_ONLY_PROCESSOR)
    known_failure_if(status == STILL_SPINS)
    assert status == 0

"""The unit tests of src/container that need a privilege or an old kernel, or are expected to fail."""

import subprocess

import pytest

from harness import SPILLWAY
from harness.vm import run_in_vm

UNIT_TESTS = SPILLWAY.with_name("unit_tests")


@pytest.mark.guest
def test_on_debians_own_kernel_with_every_privilege():
    chosen = "KillNotice.*:OomShield.*InTheSameMemory"
    script = f"unit_tests --gtest_also_run_disabled_tests --gtest_filter='{chosen}' >/tmp/said; " \
             "cat /tmp/said; grep 'PASSED.* 2 tests' /tmp/said"
    assert run_in_vm(script, programs=[UNIT_TESTS], kernel="6.1", cluster=None, processors=1) == 0


def test_a_child_whose_fork_takes_seconds_keeps_no_immunity():
    result = subprocess.run([UNIT_TESTS, "--gtest_also_run_disabled_tests",
                             "--gtest_filter=OomShield.*NorOneThatTurnsUpMuchLater"],
                            capture_output=True, text=True, timeout=60)
    if r'Which is: "999\n"' in result.stdout:
        pytest.xfail("bug 325: new processes are looked at for only a second")
    assert "[  PASSED  ] 1 test" in result.stdout

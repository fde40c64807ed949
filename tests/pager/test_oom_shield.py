"""What is left of a container's ways to stay immune to the OOM killer."""

import subprocess

import pytest

from harness import SPILLWAY


def test_a_child_whose_fork_takes_seconds_keeps_no_immunity():
    result = subprocess.run([SPILLWAY.with_name("unit_tests"), "--gtest_also_run_disabled_tests",
                             "--gtest_filter=OomShield.*NorOneThatTurnsUpMuchLater"],
                            capture_output=True, text=True, timeout=60)
    if r'Which is: "999\n"' in result.stdout:
        pytest.xfail("bug 325: new processes are looked at for only a second")
    assert "[  PASSED  ] 1 test" in result.stdout

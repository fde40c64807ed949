"""Bug 1050: `swap off` undoes only its own changes to the kernel's settings."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest


def test_a_swappiness_that_was_set_meanwhile_stays():
    commands = """
        for later in "" 30; do
          sysctl vm.swappiness=0
          contained true
          [ "$(sysctl -n vm.swappiness)" != 0 ] || fail "it was not raised"
          [ -z "$later" ] || sysctl vm.swappiness=$later
          spillway swap off
          [ "$(sysctl -n vm.swappiness)" = "${later:-0}" ] || fail "it is $(sysctl -n vm.swappiness)"
        done
    """
    assert run_checks("host_tuning.sh", commands, "6.12", ["ublk"], cluster=["--set", 'engine = "swap"'],
                      processors=2) == 0

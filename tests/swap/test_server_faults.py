"""Swap in guests, whose server may be killed and whose pages may be lost. See server_faults.sh."""

from functools import partial

import pytest

from harness.checks import KnownFailure
from swap.guests import MODULES, expect_in_time, run_checks

pytestmark = pytest.mark.guest

may_stall = pytest.mark.xfail(raises=KnownFailure, reason="bug 932: on slow processors a takeover takes over 2 s")


def check(commands, kernel, transport, **options):
    settings = ["--set", f'engine="swap"\nswap_transport="{transport}"']
    return run_checks("server_faults.sh", f"{commands}; conclude", kernel, [transport], cluster=settings, **options)


@may_stall
@pytest.mark.alone
@pytest.mark.timeout(960)
@pytest.mark.parametrize("transport", MODULES)
def test_programs_survive_all_but_the_loss_of_their_own_pages(transport):
    expect_in_time(partial(check, f"check_server {transport} 6", "6.12", transport))


@may_stall
@pytest.mark.alone
@pytest.mark.timeout(960)
@pytest.mark.parametrize("kernel, transport", [("6.1", "nbd"), ("7.x", "ublk")])
def test_kills_and_an_upgrade_on_other_kernels(kernel, transport):
    expect_in_time(partial(check, f"survives_kills_and_an_upgrade {transport} 2", kernel, transport))


@pytest.mark.parametrize("transport", MODULES)
def test_pages_that_are_given_up_raise_sigbus(transport):
    assert check("unreachable_pages_can_be_given_up", "6.12", transport) == 0


@pytest.mark.long
@pytest.mark.timeout(1000)
@pytest.mark.parametrize("kernel, transport", [*(("6.12", transport) for transport in MODULES),
                                               ("6.1", "nbd"), ("7.x", "ublk")])
def test_a_hundred_kills(kernel, transport):
    assert check(f"check_server {transport} 100", kernel, transport, seconds=900) == 0


@pytest.mark.long
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="bug 366")
def test_a_loop_device_outlives_server_standby_and_agent():
    assert check("dead_areas_are_cleared 0", "6.12", "loop") == 0

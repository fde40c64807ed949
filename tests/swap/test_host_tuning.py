"""The kernel's settings that are changed while swap is on. See host_tuning.sh."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest


def test_the_host_has_huge_pages_only_while_swap_is_on():
    checks = ("huge_pages_leave_whole_until_swap_is_off; the_operators_choices_stay; "
              "recovery_restores_the_host")
    assert run_checks("host_tuning.sh", checks, "6.12", ["ublk"],
                      cluster=["--set", 'engine = "swap"\nswap_areas = 1\nhuge_page_size = "64K"']) == 0

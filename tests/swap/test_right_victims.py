"""The adviser kills only whom the kernel would, and spares only those. See scenes/."""

import shutil

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_called_loan_spares_pinned_pages():
    play("called_loan_with_pinned_memory", programs=[shutil.which("fio")])


@pytest.mark.parametrize("why", ["protected", "shared"])
def test_an_inner_runaway_dies_alone(why):
    play("inner_victim", why=why)


@pytest.mark.parametrize("banned, limited", [("slice", "slice/service"), ("slice/service", "slice")])
def test_inner_limits_may_be_on_two_levels(banned, limited):
    play("split_inner_limits", banned=banned, limited=limited)

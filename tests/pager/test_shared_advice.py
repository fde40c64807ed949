"""MADV_REMOVE and MADV_DONTNEED do to cold shared pages what they would without a pager.

These are the cases that need more than `test_hazard` gives them.
"""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, preloading

LIMIT_MIB = 48
TRUSTING = ("env", "RINGS_ARE_TRUSTED=1")


def hazard(name):
    return PROGRAMS / "hazards", f"cold_shared_pages_{name}", str(LIMIT_MIB)


def expect_no_loss(container):
    outcome = container.finish()
    assert outcome.status == 0 and "lost" not in outcome.log


def test_advice_through_a_ring_that_is_not_restricted(contain):
    expect_no_loss(contain(LIMIT_MIB * MIB, *TRUSTING, *hazard("follow_advice_by_a_ring"),
                           options=("--trust-io-uring",)))


def test_a_child_that_is_never_identified_costs_no_shared_page(contain):
    command = hazard("survive_children_that_discard_private_memory_and_exit")
    expect_no_loss(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_naming")))


@pytest.mark.parametrize("way", ["a_ring", "pidfd"])
def test_advice_under_attach(run_attached, way):
    command = (*TRUSTING, *hazard(f"follow_advice_by_{way}"))
    assert run_attached(LIMIT_MIB * MIB, command, options=("--trust-io-uring",)) == 0

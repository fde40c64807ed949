"""A child does not pass for its parent. See programs/scenes/advised_name.cc."""

import subprocess

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


def play(contain, scene, seconds):
    return contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish(seconds).status


def test_after_every_mapping_has_been_advised(contain):
    assert play(contain, "every_mapping_is_kept_on_fork", 60) == 0


@pytest.mark.idle
@pytest.mark.xfail(reason="bug 327: the filter looks only at the start of a range",
                   raises=subprocess.TimeoutExpired, strict=False)
def test_after_all_addresses_have(contain):
    assert play(contain, "all_addresses_are_kept_on_fork", 8) == 0

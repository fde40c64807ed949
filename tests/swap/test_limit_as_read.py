"""A program under `attach_under` reads its owner's limit, so that a JVM takes a heap that fits."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


def test_a_container_reads_its_limit_whenever_it_has_room():
    commands = (HERE / "limit_as_read.sh").read_text() + "reads_its_limit_whenever_it_has_room"
    assert run_checks("adviser.sh", commands, "6.12", ["ublk"], cluster=None, processors=2) == 0

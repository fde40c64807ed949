"""See scenes/unbraked_by_a_debugger.sh."""

import shutil

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_unbraked_by_a_debugger():
    play("unbraked_by_a_debugger", programs=[shutil.which("strace")])

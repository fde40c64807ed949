"""See scenes/inner_oom_group.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_oom_group():
    play("inner_oom_group")

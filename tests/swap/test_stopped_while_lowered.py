"""Bug 1184. See scenes/stopped_while_lowered.sh."""

import pytest

from swap.scene import play

pytestmark = pytest.mark.guest


def test_one_sigterm_ends_attach():
    play("stopped_while_lowered")

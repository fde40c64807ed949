"""Bug 1180. See scenes/swap_added_later.sh."""

import pytest

from swap.guests import HERE
from swap.test_default_engine import play

pytestmark = pytest.mark.guest


def test_a_host_gets_the_use_of_swap_that_is_added_after_the_first_job():
    assert play((HERE / "scenes/swap_added_later.sh").read_text()) == 0

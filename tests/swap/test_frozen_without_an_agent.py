"""See scenes/frozen_without_an_agent.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("signal", ["TERM", "KILL"])
def test_no_job_stays_frozen_for_its_loan(signal):
    play("frozen_without_an_agent", signal=signal)

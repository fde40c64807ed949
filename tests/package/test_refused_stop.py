"""Bug 1212. A stop's `swap off` is refused, the cause is mended, and the host shuts down."""

import pytest

from package.under_systemd import HERE, check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", ["swap_is_off_before_the_network_after", "stop_turns_swap_off_after"])
def test_swap_goes_off_after_a_refused_stop(scene):
    check_scene("shutdown.sh", (HERE / "refused_stop.sh").read_text() + f"{scene} have_a_stop_refused")

"""See scenes/callers_are_paged.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 970: on cgroup v2, run gets its caller's neighbours paged to other hosts")
@pytest.mark.parametrize("scene", ["callers_are_paged", "callers_are_paged_by_the_host"])
def test_callers_are_paged(scene):
    play(scene)

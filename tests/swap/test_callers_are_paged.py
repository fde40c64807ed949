"""See scenes/callers_are_paged.sh."""

import shutil

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_callers_are_paged():
    """Bug 970."""
    play("callers_are_paged")


def test_a_job_that_cannot_go_beside_its_callers_is_refused():
    play("callers_in_a_namespace", programs=[shutil.which("unshare")])

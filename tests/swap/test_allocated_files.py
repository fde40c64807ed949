"""The agent leaves a job's files alone (bugs 1190 to 1192). See scenes/allocated_files.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("habit", ["punch", "replace", "lease", "overfill"])
def test_a_file_is_not_disturbed(habit):
    play("allocated_files", HABIT=habit)

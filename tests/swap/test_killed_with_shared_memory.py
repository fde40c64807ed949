"""See scenes/killed_with_shared_memory.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]

CLUSTER = ["--set", 'engine = "swap"\ndisk_limit = "0"\nswap_areas = 1', "--lend", "16M"]


def test_killed_with_shared_memory():
    commands = "ln -s cluster/host0 /var/tmp/host\n" + "".join(
        (HERE / "scenes" / name).read_text() for name in ("common.sh", "killed_with_shared_memory.sh"))
    status = run_checks("jobs.sh", commands, "6.12", ["ublk"], cluster=CLUSTER, processors=2, seconds=600)
    assert status == 0

"""See scenes/frozen_for_names.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]

CLUSTER = ["--set", 'engine = "swap"']


def test_frozen_for_names():
    commands = "ln -s cluster/host0 /var/tmp/host\n" + "".join(
        (HERE / "scenes" / name).read_text() for name in ("common.sh", "frozen_for_names.sh"))
    status = run_checks("adviser.sh", commands, "6.1", ["nbd"], cluster=CLUSTER, processors=2, seconds=600)
    assert status == 0

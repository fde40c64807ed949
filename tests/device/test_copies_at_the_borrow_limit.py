"""A coded volume whose repair into copies has filled its borrow limit finds its way back (bug 1420)."""

import subprocess

import pytest

from harness import MIB, wait_until, wait_until_steady
from harness.checks import assert_same

pytestmark = pytest.mark.idle

LIMIT = 36 * MIB


@pytest.mark.parametrize("a_writer_waits", [False, True])
def test_it_takes_writes_again_once_the_donor_is_back(cleanup, start_cluster, start_device, a_writer_waits):
    home, *donors = start_cluster(hosts=7, racks=7, lend="64M", slab="1M", disk_limit=0).hosts
    home.configure(borrow_limit=str(LIMIT))
    home.restart()
    device = start_device(home, 16 * MIB, "4+2")
    data = device.fill()

    donors[0].kill()
    wait_until(lambda: device.status()["makeshift_bytes"] > 0, "the repair makes three copies")
    wait_until_steady(lambda: device.status()["makeshift_bytes"], "the limit stops it", 8, or_until=LIMIT // 3)
    assert device.status()["leased_bytes"] >= LIMIT
    if a_writer_waits:
        source = home.directory / "source"
        source.write_bytes(data)
        writer = cleanup.enter_context(subprocess.Popen(["nbdcopy", "--synchronous", source, device.uri]))
        cleanup.callback(writer.kill)
        wait_until(lambda: device.status()["waiting_for_room"], "it waits")
    donors[0].restart()

    def is_coded_within_limit():
        status = device.status()
        return status["makeshift_bytes"] == status["degraded_bytes"] == 0 and status["leased_bytes"] <= LIMIT

    wait_until(is_coded_within_limit, "the copies are coded again", seconds=60)
    if a_writer_waits:
        assert writer.wait(60) == 0
    assert_same(device.read(), data)
    data = device.fill()
    assert_same(device.read(), data)

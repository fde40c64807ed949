"""All hosts name the same zone, and a volume is revived while a former donor is away."""

import pytest

from harness import MIB, PAGE, wait_until
from harness.checks import assert_same


@pytest.mark.parametrize("revived", [False, True])
def test_writes_go_on_without_a_former_donor(start_cluster, start_device, state, revived):
    cluster = start_cluster(hosts=4, slab="1M", disk_limit=0, zone="here")
    device = start_device(cluster[0], MIB, state=state)
    data = device.fill()
    cluster.fullest_donor().kill()
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is repaired")
    if revived:
        device.kill()
        device = start_device(cluster[0], MIB, state=state)
    assert_same(device.read(), data)
    client = device.connect()
    write = client.aio_pwrite(data[:PAGE], 0)

    def is_written():
        assert not device.status()["waiting_for_room"]
        client.poll(100)
        return client.aio_command_completed(write)

    wait_until(is_written, "the write is answered")
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "no page counts as degraded")

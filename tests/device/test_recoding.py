"""Copies that a coded volume made during a donor's pause are coded again, in the donors' reserves."""

import nbd
import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if


@pytest.mark.idle
@pytest.mark.parametrize("pool", ["its own", "shared"])
def test_although_they_have_filled_the_other_donors(start_cluster, start_device, pool):
    home, paused, *others = start_cluster(hosts=7, lend=0, slab="1M", disk_limit=0).hosts
    for host in paused, *others:
        host.lend("10M")
    device = start_device(home, 20 * MIB, "4+2")
    data = device.fill()
    paused.pause()
    wait_until(lambda: "Page-outs will wait" in device.log.read_text(), "copies have taken the room")
    wait_until(lambda: device.status()["makeshift_bytes"] != 0, "the first of them are written")
    if pool == "shared":
        rival = start_device(home, 8 * MIB)
        client = rival.connect()
        client.aio_zero(rival.size, 0, flags=nbd.CMD_FLAG_NO_HOLE)
        wait_until(lambda: rival.status()["waiting_for_room"], "it has taken the rest")
    paused.resume()
    wait_until(lambda: device.status()["makeshift_bytes"] == 0, "all is coded")
    assert_same(device.read(), data)


@pytest.mark.parametrize("stored", [MIB, pytest.param(6 * MIB, marks=[pytest.mark.long, pytest.mark.xfail(
    raises=KnownFailure, reason="bug 1012: a repair into copies leaves each donor its last slab")])])
def test_writes_go_on_in_the_last_slabs_after_a_donors_death(start_cluster, start_device, stored):
    home, doomed, *others = start_cluster(hosts=7, lend=0, slab="4M", disk_limit=0).hosts
    for host in doomed, *others:
        host.lend("8M")
    device = start_device(home, stored, "4+2")
    device.fill()
    doomed.kill()
    client = device.connect()
    data = b"x" * MIB
    write = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)
    while not client.aio_command_completed(write):
        client.poll(100)
        known_failure_if(device.status()["waiting_for_room"])
    assert_same(device.read()[:MIB], data)

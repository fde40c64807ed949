"""Donors that have room and stall now and again, as on busy hosts, after a short outage."""

import subprocess
import time

import pytest

from harness import MIB, wait_until


def stall(hosts, seconds):
    for host in hosts:
        host.pause()
    time.sleep(seconds)
    for host in hosts:
        host.resume()


@pytest.mark.long
@pytest.mark.parametrize("outage", [0, 2.2])
def test_pages_have_left_it_after_30_seconds(cleanup, start_cluster, start_device, outage):
    borrower, *donors = start_cluster(hosts=3, lend="512M", slab="32M").hosts
    devices = [start_device(borrower, 8 * MIB) for _ in range(4)]  # Each may escape by luck.
    for device in devices:
        device.fill()
        fio = cleanup.enter_context(subprocess.Popen(device.fio(
            "--thread", "--rw=randwrite", "--bs=16k", "--iodepth=16", "--norandommap", "--rate=10m",
            "--time_based", "--runtime=100")))
        cleanup.callback(fio.kill)
        wait_until(lambda: device.status()["pages_out"] > 4096, "the client writes")
    stall(donors, outage)
    start, late_bytes = time.monotonic(), 0
    while (elapsed := time.monotonic() - start) < 35:
        stall(donors, 0.08)
        late_bytes += borrower.status()["totals"]["disk_bytes"] * (elapsed > 30)
        time.sleep(0.1)
    assert fio.poll() is None
    assert late_bytes == 0

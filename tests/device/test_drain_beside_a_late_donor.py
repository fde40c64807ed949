"""A drain does not take local disk because the one donor with room is away for a moment (bug 1722)."""

import subprocess
import time

import pytest

from harness import MIB, SPILLWAY, Host, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("protection, hosts", [("2", 4), ("3", 5)])
@pytest.mark.parametrize("leave, come_back", [(Host.pause, Host.resume), (Host.kill, Host.start)])
def test_it_waits_for_that_donor(start_cluster, start_device, protection, hosts, leave, come_back):
    home, leaver, *_, heir = start_cluster(hosts=hosts, slab="1M").hosts
    heir.lend("0")
    device = start_device(home, 4 * MIB, protection)
    data = device.fill()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "donors hold every copy")
    heir.lend("256M")
    leave(heir)

    on_disk = []
    with subprocess.Popen([SPILLWAY, "drain", "--agent", leaver.socket]) as drain:
        time.sleep(1.5)  # A search waits 1 s for a silent donor.
        come_back(heir)
        while not on_disk or drain.poll() is None:
            on_disk.append(device.status()["disk_bytes"])
    assert drain.returncode == 0
    assert max(on_disk) == 0
    assert heir.lent_bytes() >= len(data)
    leaver.wipe()
    assert_same(device.read(), data)

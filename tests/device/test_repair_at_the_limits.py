"""Protection is whole within 30 s on slow disks, between donors that cannot meet, and in a full pool."""

import contextlib
import os
import subprocess
import time

import pytest

from harness import KIB, MIB, Host, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if, needs_root
from harness.network import private_network
from harness.throttle import throttled

pytestmark = [pytest.mark.long, needs_root]

DONORS_GROUP = 54321


def is_whole_in_time(*devices):
    time.sleep(2)  # By then a death shows.
    with contextlib.suppress(TimeoutError):
        return wait_until(lambda: not any(device.status()["degraded_bytes"] for device in devices),
                          "protection is whole", seconds=28, interval=0.5)
    return False


def fill_two_donors(start_device, home, heirs, size):
    for heir in heirs:
        heir.lend("0")
    device = start_device(home, size)
    data = device.fill()
    for heir in heirs:
        heir.lend("2G")
    return device, data


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2043: an heir is judged by the copies that it has ended")
def test_a_slow_heir_keeps_its_copies(start_cluster, start_device):
    """Its disk needs 19 s."""
    home, dying, _, heir = start_cluster(hosts=4, lend="2G", slab="32M").hosts
    device, data = fill_two_donors(start_device, home, [heir], 384 * MIB)
    with throttled([heir.pid], heir.directory, 20 * MIB):
        dying.lose_memory()
        is_in_time = is_whole_in_time(device)
    assert_same(device.read(), data)
    known_failure_if(not is_in_time and heir.status()["copies_failed"] > 0)
    assert is_in_time


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2044: each stripe waits for its turn at a fetch that cannot succeed")
def test_the_borrower_repairs_if_donors_cannot_call_each_other(cleanup, start_cluster, start_device):
    cleanup.enter_context(private_network())
    home, dying, _, *heirs = start_cluster(hosts=6, lend="2G", slab="256K").hosts
    for heir in heirs:
        heir.restart(["setpriv", f"--regid={DONORS_GROUP}", "--clear-groups"])
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip apart {{ chain calls {{
        type filter hook output priority 0; meta skgid {DONORS_GROUP} tcp flags == syn drop; }}; }}""")
    device, data = fill_two_donors(start_device, home, heirs, 64 * MIB)
    dying.lose_memory()
    is_in_time = is_whole_in_time(device)
    assert_same(device.read(), data)
    known_failure_if(not is_in_time)


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2045: the heirs of ousted slabs take the reserve")
def test_waiting_page_outs_leave_the_reserve_to_repairs(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=26, racks=8, lend=20 * 256 * KIB, slab="256K", disk_limit=0)
    homes, donors = cluster[:2], cluster[2:]
    for home in homes:
        home.lend("0")
    devices = [start_device(home, 128 * MIB) for home in 2 * homes]
    source = cluster.directory / "source"
    source.write_bytes(os.urandom(128 * MIB))
    for device in devices:
        writer = cleanup.enter_context(subprocess.Popen(["nbdcopy", "--synchronous", source, device.uri]))
        cleanup.callback(writer.kill)
    wait_until(lambda: all(device.status()["waiting_for_room"] for device in devices), "the pool is full", seconds=90)
    time.sleep(60)
    donors[3].lose_memory()
    known_failure_if(not is_whole_in_time(*devices))


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2047: one donor beside local disk is always preferred to that disk alone")
def test_the_one_donor_with_room_does_not_set_the_pace(start_cluster, start_device):
    """The donor's disk needs 32 s for these writes, and the borrower's own is idle."""
    home, donor = start_cluster(hosts=2, slab="4M").hosts
    device = start_device(home, 64 * MIB)
    with throttled([donor.pid], donor.directory, 2 * MIB):
        began = time.monotonic()
        data = device.fill()
        seconds = time.monotonic() - began
    assert_same(device.read(), data)
    known_failure_if(seconds > 16)


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2101: heirs take turns, wherever they are")
def test_a_drain_leaves_a_copy_in_the_borrowers_rack(start_cluster, start_device):
    home, *donors = start_cluster(hosts=15, racks=7, lend="16G", slab="1M").hosts
    neighbours = [donor for donor in donors if donor.rack == home.rack]
    device = start_device(home, 32 * MIB)
    data = device.fill()
    device.wait_until_nothing_is_leased_ahead(2 * len(data))
    before = sum(donor.lent_bytes() for donor in neighbours)
    assert before > len(data) / 2
    max(neighbours, key=Host.lent_bytes).command("drain")
    assert_same(device.read(), data)
    known_failure_if(sum(donor.lent_bytes() for donor in neighbours) < before * 0.9)


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2105: only the checks of last copies are paced")
def test_last_copies_keep_to_the_repair_rate(start_cluster, start_device):
    home, dying, _, heir = start_cluster(hosts=4, slab="4M", repair_rate="8M").hosts
    device, data = fill_two_donors(start_device, home, [heir], 64 * MIB)
    dying.lose_memory()
    wait_until(lambda: heir.status()["copies_made"], "the repair begins")
    time.sleep(1)
    copied = heir.status()["copies_made"] * 4 * MIB
    assert is_whole_in_time(device)
    assert_same(device.read(), data)
    known_failure_if(copied > 32 * MIB)


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2118: no heir takes the place of local disk")
def test_pages_leave_local_disk_for_the_one_donor_that_they_lack(start_cluster, start_device):
    home, full, empty = start_cluster(hosts=3, lend="20M", slab="1M").hosts
    empty.lend("0")
    device = start_device(home, 18 * MIB)
    data = device.fill()
    assert full.lent_bytes() == device.status()["disk_bytes"] == device.size
    empty.lend("4G")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: device.status()["disk_bytes"] == 0, "donors hold both copies")
    assert_same(device.read(), data)
    known_failure_if(device.status()["disk_bytes"] > 0)

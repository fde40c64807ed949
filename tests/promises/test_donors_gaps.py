"""Promises that donors do not keep yet."""

import signal
import struct

import pytest

from harness import MIB, wait_until, wire
from harness.checks import KnownFailure, assert_same, known_failure_if


@pytest.fixture
def pause_a_device(cleanup, start_device):
    """Gives a call that resumes it and checks its bytes."""

    def pause(host):
        device = start_device(host, 8 * MIB)
        data = device.fill()
        device.process.send_signal(signal.SIGSTOP)
        cleanup.callback(device.process.send_signal, signal.SIGCONT)

        def check():
            device.process.send_signal(signal.SIGCONT)
            assert_same(device.read(), data)

        return check

    return pause


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1067: it waits for the borrower, rather than drop a copy")
def test_a_donor_with_no_disk_gets_its_memory_back_from_a_paused_borrower(start_cluster, pause_a_device):
    cluster = start_cluster(hosts=3, slab="4M", park_limit=0)
    check = pause_a_device(cluster[0])
    answer = cluster[1].command("reclaim", "1T", check=False)
    check()
    wait_until(lambda: cluster[1].lent_bytes() == 0, "the memory is back")
    known_failure_if("is late" in answer.stderr)
    assert answer.returncode == 0


def test_a_caller_at_a_paused_volumes_address_deletes_nothing(cleanup, start_cluster, pause_a_device):
    cluster = start_cluster(hosts=3, slab="4M", lease_seconds=3)
    check = pause_a_device(cluster[0])
    home, donor = cluster[0].status(), cluster[1]
    wait_until(lambda: donor.status()["leases_expired"], "its lease runs out")
    secret = (cluster.directory / "secret").read_bytes().strip()
    caller = wire.Caller(donor, secret, "127.0.0.1", role=wire.WITNESS, version=5)
    cleanup.callback(caller.socket.close)
    caller.send(wire.FAREWELL, flags=wire.FORGET,
                body=struct.pack("<120sq", b"\0host0", home["borrowers"][0]["volume_id"]))
    is_obeyed = caller.receive().body != b""
    check()
    assert not is_obeyed

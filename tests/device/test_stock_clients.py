"""Stock NBD clients get their data back, also while the fullest donor fails under them."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import MIB, Host, wait_until
from harness.checks import assert_same

SIZE = 64 * MIB


def run(*command):
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def fio(device, _):
    run(*device.fio("--rw=randwrite", "--bsrange=512-128k", "--iodepth=32", "--verify=crc32c",
                    "--verify_backlog=256", "--verify_fatal=1", "--randrepeat=0"))


def nbdcopy(device, scratch):
    data = os.urandom(SIZE)
    (scratch / "in").write_bytes(data)
    run("nbdcopy", scratch / "in", device.uri)
    run("nbdcopy", device.uri, scratch / "out")
    assert_same((scratch / "out").read_bytes(), data)


def qemu_io(device, _):
    fill = 1 + os.urandom(1)[0] % 250
    steps = [f"write -P {fill} 0 64M", f"write -P {fill + 1} 1000 5000", "write -z 1M 1000",
             "discard 2M 2M", "flush", f"read -P {fill} 0 1000", f"read -P {fill + 1} 1000 5000",
             "read -P 0 1M 1000", "read -P 0 2M 2M", f"read -P {fill} 4M 60M"]
    run("qemu-io", "-f", "raw", "-d", "unmap", *(f"--cmd={step}" for step in steps), device.uri)


@pytest.mark.parametrize("fault", [
    pytest.param(Host.kill, marks=pytest.mark.threaded), Host.pause, Host.restart, Host.reclaim])
@pytest.mark.parametrize("client", [fio, nbdcopy, qemu_io])
def test_client_outlives_the_fullest_donor(cluster, start_device, tmp_path, client, fault):
    device = start_device(cluster[0], SIZE)
    client(device, tmp_path)
    with ThreadPoolExecutor() as pool:
        victim = cluster.fullest_donor()
        assert victim.lent_bytes() > 0
        before = device.status()["pages_out"]

        def strike_midway():
            wait_until(lambda: device.status()["pages_out"] > before, "a write", interval=0)
            fault(victim)

        strike = pool.submit(strike_midway)
        while not strike.done():
            client(device, tmp_path)
        strike.result()
    client(device, tmp_path)


@pytest.mark.parametrize("fault", [Host.kill, Host.pause, Host.restart])
def test_protection_is_restored_after_each_loss(cluster, start_device, fault):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    for _ in range(2):
        fault(cluster.fullest_donor())
        assert_same(device.read(), data)
        wait_until(lambda: cluster.lent_bytes() >= 2 * SIZE
                   and device.status()["degraded_bytes"] == 0, "protection is whole")
    cluster.fullest_donor().kill()
    assert_same(device.read(), data)


@pytest.mark.parametrize("protection, hosts, losses", [("3", 5, 2), ("4+2", 9, 2)])
def test_stronger_protection_survives_two_losses_at_once(start_cluster, start_device, protection,
                                                         hosts, losses):
    cluster = start_cluster(hosts=hosts, slab="4M")
    device = start_device(cluster[0], SIZE, protection)
    data = device.fill()
    victims = sorted(cluster.hosts, key=Host.lent_bytes)[-losses:]
    for fault in (Host.pause, Host.kill):
        for victim in victims:
            fault(victim)
    assert_same(device.read(), data)


@pytest.mark.sanitized
def test_the_volume_outlives_its_own_agent(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = os.urandom(SIZE)
    device.write(data[:SIZE // 2])
    cluster[0].kill()
    device.write(data[SIZE // 2:], SIZE // 2)
    cluster[0].restart()
    wait_until(lambda: cluster[0].status()["borrowers"], "the device has registered again")
    assert device.status()["remote_bytes"] >= SIZE
    assert_same(device.read(), data)

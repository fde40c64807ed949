"""A host that reboots frees its dead containers' slabs, and nothing else passes for a reboot."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same, needs_root
from harness.device import Device
from harness.reboot import PROMISED, await_record, cut_power, held_bytes

SIZE = 8 * MIB
BEYOND_DELETION = 11

pytestmark = pytest.mark.idle


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].ensure_hardware()
    return cluster


def retained_bytes(cluster):
    """Slabs that only lie on disk, in case their volume has outlived the reboot after all."""
    return sum(host.status()["retained_bytes"] for host in cluster.serving())


def shown_boot_id(host, text):
    (host.directory / "boot_id").write_text(text)
    return ["unshare", "--mount", "sh", "-c",
            f'mount --bind {host.directory}/boot_id /proc/sys/kernel/random/boot_id && exec "$@"',
            "sh"]


def pause(cleanup, device):
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)


@pytest.mark.parametrize("settings", [{}, {"park_limit": "0"}], ids=["disks", "no_disks"])
def test_a_reboot_that_renumbers_the_disks_frees_the_slabs(start_cluster, start_device, settings):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M", **settings)
    cluster[0].ensure_hardware()
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], boot="earlier", disk_lock_device=1)
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)
    cluster[0].command("forget", "--dead-only", "host0")
    wait_until(lambda: not list((cluster[0].directory / "disk" / "enrolments").iterdir()),
               "the record is gone")


def test_a_machine_that_is_never_cloned_has_its_slabs_deleted_after_a_reboot(cluster, start_device):
    cluster[0].configure(never_cloned=True)
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) + retained_bytes(cluster) == 0, "the slabs are gone", seconds=PROMISED)


@needs_root
def test_it_still_takes_no_new_boot_id_for_a_reboot(cleanup, cluster, start_device):
    cluster[0].configure(never_cloned=True)
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    pause(cleanup, device)
    cut_power(cluster[0])
    cluster[0].restart(shown_boot_id(cluster[0], "another\n"))
    time.sleep(BEYOND_DELETION)
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


@pytest.mark.xfail(reason="bugs 57 and 113: they stay until `spillway forget`", raises=TimeoutError, strict=False)
def test_a_rebooted_hosts_slabs_leave_the_donors_disks(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) + retained_bytes(cluster) == 0, "the slabs are gone", seconds=PROMISED)


@needs_root
@pytest.mark.xfail(reason="bug 57: its reboot looks like a clone", raises=TimeoutError, strict=False)
def test_slabs_are_freed_after_the_reboot_of_a_host_that_shows_no_hardware(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards()
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
@pytest.mark.parametrize("boot_id", ["another\n", ""], ids=["new", "hidden"])
def test_only_the_dead_lose_their_slabs_whatever_the_boot_id(cleanup, cluster, start_device, boot_id):
    living = start_device(cluster[0], SIZE)
    data = living.fill()
    await_record(cluster[0])
    dead = start_device(cluster[0], SIZE)
    dead.fill()
    records = cluster[0].directory / "disk" / "enrolments"
    wait_until(lambda: any(len(json.loads(path.read_text())["donors"]) == 2
                           for path in records.glob(f"{dead.process.pid}-*") if not path.suffix),
               "its record is on the disk")
    pause(cleanup, living)
    cut_power(cluster[0])
    dead.kill()
    cluster[0].restart(shown_boot_id(cluster[0], boot_id))
    cluster[1].restart(keep_slabs=True)
    wait_until(lambda: all(len(host.status()["tenants"]) == 1 for host in cluster[1:]),
               "the slabs of the dead are free", seconds=PROMISED)
    time.sleep(2)
    assert all(len(host.status()["tenants"]) == 1 for host in cluster[1:])
    living.process.send_signal(signal.SIGCONT)
    assert_same(living.read(), data)


@needs_root
def test_without_a_boot_id_a_death_on_a_renumbered_disk_holds_up_no_drain(cluster, start_device):
    cluster[0].restart(shown_boot_id(cluster[0], ""))
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], disk_lock_device=1)
    device.kill()
    cluster[0].restart(shown_boot_id(cluster[0], ""))
    assert cluster[0].status()["borrowers"] == []
    cluster[1].command("drain", "--timeout", "20")


@needs_root
def test_slabs_are_freed_though_a_card_was_added_before_the_reboot(cluster, start_device, tmp_path):
    own_cards = ["unshare", "--mount", "sh", "-c", f'mount --bind {tmp_path} /sys/class/net && exec "$@"', "sh"]
    cluster[0].restart(own_cards)
    device = start_device(cluster[0], SIZE)
    device.fill()
    record = await_record(cluster[0])
    (tmp_path / "eth1" / "device").mkdir(parents=True)
    (tmp_path / "eth1" / "address").write_text("02:00:00:00:00:01")
    wait_until(lambda: "02:00:00:00:00:01" in record.read_text(), "the record names the card")
    cut_power(cluster[0], boot="earlier")
    device.kill()
    cluster[0].restart(own_cards)
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
def test_slabs_are_freed_though_a_card_was_in_a_container_before_the_reboot(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards("02:00:00:00:00:01", "02:00:00:00:00:02")
    device = start_device(cluster[0], SIZE)
    device.fill()
    record = await_record(cluster[0])
    card, away = cluster[0].directory / "cards/eth0", cluster[0].directory / "eth0"
    card.rename(away)
    wait_until(lambda: "02:00:00:00:00:01" not in record.read_text(), "the record lacks the card")
    cut_power(cluster[0], boot="earlier")
    device.kill()
    away.rename(card)
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
def test_slabs_are_freed_though_a_card_gets_a_random_address_at_each_boot(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards("02:00:00:00:00:01", "02:00:00:00:00:02")
    card = cluster[0].directory / "cards/eth1"
    (card / "addr_assign_type").write_text("1\n")
    cluster[0].restart()
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    (card / "address").write_text("02:00:00:00:00:03\n")
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
def test_an_older_builds_record_may_name_a_card_with_a_random_address(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards("02:00:00:00:00:01", "02:00:00:00:00:02")
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], namespaces="of the last agent's container")
    device.kill()
    (cluster[0].directory / "cards/eth1/addr_assign_type").write_text("1\n")
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
@pytest.mark.parametrize("misled", ["first agent", "second agent"])
def test_a_copy_of_the_whole_disk_on_this_kernel_frees_nothing(cleanup, cluster, start_device,
                                                               tmp_path, misled):
    def start(agent):
        cluster[0].restart(shown_boot_id(cluster[0], "another\n") if agent == misled else ())

    def run(*command):
        subprocess.run(command, check=True)

    def mount(image):
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(run, "umount", "--lazy", disk)

    disk, image, copy = cluster[0].directory / "disk", tmp_path / "image", tmp_path / "copy"
    cluster[0].kill()
    run("truncate", "--size=64M", image)
    run("mkfs.ext4", "-q", image)
    mount(image)
    start("first agent")
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    pause(cleanup, device)
    cut_power(cluster[0])
    run("fsfreeze", "--freeze", disk)
    try:
        shutil.copy(image, copy)
    finally:
        run("fsfreeze", "--unfreeze", disk)
    mount(copy)
    start("second agent")
    wait_until(lambda: "; telling its" in cluster[0].log.read_text(), "it takes that for a reboot")
    time.sleep(BEYOND_DELETION)
    assert retained_bytes(cluster) == 0 and held_bytes(cluster) >= 2 * SIZE
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


@needs_root
def test_a_record_is_not_on_the_disk_before_the_lock_file_that_it_names(cluster, start_device, tmp_path):
    calls = tmp_path / "calls"
    cluster[0].restart(["strace", "-D", "-f", "-y", "--seccomp-bpf", "--trace=fsync", f"--output={calls}"])
    start_device(cluster[0], SIZE).fill()
    await_record(cluster[0])
    assert "/disk/life.lock>" in calls.read_text()


@pytest.mark.xfail(reason="bug 57: a host that is gone looks like one that is paused", strict=False)
def test_the_slabs_of_a_host_that_never_returns_are_freed(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    device.fill()
    cluster[0].kill()
    device.kill()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


def outlive_a_double(cleanup, cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    pause(cleanup, device)
    # The double's kernel has no locks, and finds the file that the record names.
    lock = cluster[0].directory / "disk" / "life.lock"
    record = await_record(cluster[0])
    original = json.loads(record.read_text())
    cluster[0].kill()
    lock.unlink()
    cluster[0].restart()
    with Device(cluster[0], SIZE) as other:
        other.fill()
        [double] = wait_until(lambda: [path for path in record.parent.glob(f"{other.process.pid}-*")
                                       if not path.suffix], "the double has a record")
        identity = json.loads(double.read_text())["disk_lock_file"]
    cluster[0].kill()
    shutil.rmtree(cluster[0].directory / "agent.sock.enrolments")
    record.write_text(json.dumps({**original, "boot": "earlier", "disk_lock_file": identity}))
    cluster[0].restart()
    time.sleep(BEYOND_DELETION)
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


def test_a_suspended_machine_outlives_its_double(cleanup, cluster, start_device):
    outlive_a_double(cleanup, cluster, start_device)


def test_a_suspended_machine_outlives_its_double_on_donors_with_no_room_to_spare(
        cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M", park_limit="0")
    cluster[0].ensure_hardware()
    outlive_a_double(cleanup, cluster, start_device)


@needs_root
def test_a_clone_that_sees_no_hardware_attests_nothing(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M", park_limit="0")
    cluster[0].show_cards()
    outlive_a_double(cleanup, cluster, start_device)


@needs_root
def test_a_presumed_death_is_not_attested_by_the_next_agent(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards()
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    card = cluster[0].directory / "cards/eth0"
    (card / "device").mkdir(parents=True)
    (card / "address").write_text("02:00:00:00:00:01\n")
    cluster[0].restart()
    wait_until(lambda: "; telling its" in cluster[0].log.read_text(), "it presumes the death")
    cluster[0].restart()
    time.sleep(BEYOND_DELETION)
    assert held_bytes(cluster) > 0


@needs_root
def test_forgotten_slabs_make_way_for_the_file_systems_other_users(cleanup, cluster, start_device, tmp_path):
    disk, image = cluster[1].directory / "disk", tmp_path / "image"
    cluster[1].kill()
    subprocess.run(["truncate", "--size=128M", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-m0", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
    cluster[1].restart()
    device = start_device(cluster[0], SIZE)
    device.fill()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)
    assert cluster[1].status()["retained_bytes"] >= SIZE
    room = shutil.disk_usage(disk).free
    cluster[0].command("forget", "--dead-only", "host0")
    with open(disk / "other", "wb") as other:
        for size in room - MIB, room + SIZE // 4:
            wait_until(lambda: shutil.disk_usage(disk).free > size - os.fstat(other.fileno()).st_size,
                       "there is room")
            os.posix_fallocate(other.fileno(), 0, size)


@pytest.mark.parametrize("agent", ["running", "restarted", "a week later"])
def test_a_disk_that_is_rolled_back_keeps_no_slabs_of_the_dead(cluster, start_device, tmp_path, agent):
    device = start_device(cluster[0], SIZE)
    device.fill()
    record = await_record(cluster[0])
    [slabs] = (cluster[1].directory / "disk").glob("slabs-*")
    shutil.copytree(slabs, tmp_path / "backup")
    device.kill()
    wait_until(lambda: not record.exists(), "the release is confirmed")
    deaths = cluster[0].directory / "disk" / "deaths"
    if agent == "a week later":
        [death] = [path for path in deaths.glob("*") if not path.suffix]
        os.utime(death, (0, time.time() - 7 * 24 * 3600))
    if agent != "running":
        cluster[0].restart()
    cluster[1].wipe()
    shutil.copytree(tmp_path / "backup", slabs)
    cluster[1].restart(keep_slabs=True)
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)

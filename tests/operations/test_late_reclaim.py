"""A reclaim that cannot save or move pages says that it is late, and loses none."""

import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, wait_until, wait_until_steady
from harness.checks import assert_same

SIZE = 8 * MIB


def test_all_holders_reclaim_without_disks_from_a_paused_borrower(cleanup, start_cluster, start_device):
    borrower, *donors = start_cluster(hosts=3, lend="64M", slab="4M", park_limit=0)
    device = start_device(borrower, SIZE)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda donor: donor.command("reclaim", "1T", check=False), donors))
    for donor, result in zip(donors, results):
        assert result.returncode == 1 and "MiB is late" in result.stderr
        assert donor.status()["overdue_bytes"] == SIZE
        assert "\noverdue " in donor.command("status").stdout
        with urllib.request.urlopen(f"http://{donor.status()['metrics']}/metrics") as page:
            metrics = page.read().decode().splitlines()
        assert f"spillway_donor_overdue_bytes {SIZE}" in metrics
        assert "spillway_donor_late_reclaims_total 1" in metrics
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not any(donor.lent_bytes() for donor in donors), "the memory is back", 10)
    assert [donor.status()["overdue_bytes"] for donor in donors] == [0, 0]
    assert_same(device.read(), data)


def test_a_host_that_stays_short_does_not_ask_twice_for_what_is_overdue(cleanup, start_cluster, start_device,
                                                                        tmp_path):
    def show_cgroup(**files):
        for name, text in files.items():
            (tmp_path / "next").write_text(f"{text}\n")
            (tmp_path / "next").rename(tmp_path / f"memory.{name}")

    borrower, donor, _ = start_cluster(hosts=3, lend="64M", slab="1M", park_limit=0)
    show_cgroup(max=1024 * MIB, current=0, pressure="some total=0", stat="anon 0\nactive_file 0\ninactive_file 0")
    donor.configure(watch_cgroup=str(tmp_path), headroom="2M")
    donor.restart()
    device = start_device(borrower, SIZE)
    device.fill()
    wait_until_steady(donor.lent_bytes, "the slabs that were leased ahead are back", 8, or_until=SIZE)
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    show_cgroup(current=1024 * MIB)
    overdue = wait_until(lambda: donor.status()["overdue_bytes"], "its reclaim is late")
    time.sleep(2.5)
    status = donor.status()
    assert status["late_reclaims"] == 1 and status["overdue_bytes"] == overdue < SIZE

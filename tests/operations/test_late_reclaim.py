"""A reclaim that cannot save or move pages says that it is late, and loses none."""

import signal
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, wait_until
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

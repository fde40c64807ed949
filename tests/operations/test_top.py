"""`spillway top`, on a real terminal and without one."""

import re
import signal

import pytest

from harness import MIB, spillway
from harness.repeat import Repeat
from harness.terminal import Terminal


@pytest.fixture
def start_top(cleanup):
    def start(host, *options, **size):
        return cleanup.enter_context(Terminal("top", "--agent", host.socket, *options, **size))

    return start


@pytest.mark.swap
def test_it_follows_a_container_through_a_failure_and_its_repair(start_cluster, start_puppet, start_top):
    cluster = start_cluster(hosts=4, slab="4M", repair_rate="32M")
    top = start_top(cluster[0])
    top.expect(r"^host0 +rack0 +lending")
    _, puppet = start_puppet(cluster[0])
    with Repeat(lambda: puppet.do("check")):
        top.expect(r"^puppet +host0 +spilling +32\.0M +\d+\.\dM +\d+\.\dM +[1-9]")
        top.expect(r"^swap-\d +host0 +protected +\d+\.\dM +0 +0 +[1-9]\d* +<\d+[um]s")
        top.expect(r"^faults +[1-9]\d*/s, waiting p50 <\d+[um]s")
    assert "host1" not in top.text()

    top.press("c")
    top.expect("4 of 4 hosts answer")
    donor = cluster.fullest_donor()
    top.expect(rf"^{donor} +rack\d +lending +{donor.lent_bytes() / MIB:.1f}M +256\.0M")
    donor.kill()
    top.expect(rf"(?s)3 of 4 hosts answer.*^DONOR[^\n]*\n{donor} +refuses connections")
    top.expect(r"(?s)MiB degraded, 0 B lost, repairing [1-9].*^swap-\d +host0 +repairing")
    top.press("q")
    assert top.process.wait(10) == 0 and top.is_as_it_was()


@pytest.mark.sanitized
def test_it_fits_the_terminal_and_outlives_its_agent(start_cluster, start_top):
    cluster = start_cluster(hosts=12)
    cluster[7].pause()
    top = start_top(cluster[0], "--cluster", lines=12, columns=50)
    top.expect(r"^DONOR.*\n127\.\S+ +does not answer.*\n.*\n.*\nand 9 more\nq: quit")
    top.resize(lines=30, columns=100)
    top.expect(r"^host11 .* 256\.0M")
    cluster[7].resume()
    top.expect("12 of 12 hosts answer")
    cluster[0].kill()
    top.expect(r"(?s)11 of 12 hosts answer.*^host0 +has no agent")
    cluster[0].restart()
    top.expect("12 of 12 hosts answer")
    top.press("\x03")
    assert top.process.wait(10) == 0 and top.is_as_it_was()


def test_without_a_terminal_it_prints_once(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="4M")
    cluster[1].configure(rack="\x1b[2Jrack")
    cluster[1].restart()
    device = start_device(cluster[0], 8 * MIB)
    device.fill()
    name = f"device-{device.process.pid}"
    whole = cluster[2].command("top", "--cluster").stdout
    assert re.search(rf"^{name} +host0 +protected +8\.0M .* {device.process.pid}$", whole, re.M)
    assert "?[2Jrack" in whole and "\x1b" not in whole
    assert re.search(rf"^LENT TO.*\n{name} +connected", cluster[2].command("top").stdout, re.M)
    assert "no agent at /nowhere" in spillway("top", "--agent=/nowhere", check=False).stderr


@pytest.mark.parametrize("paused", [False, True], ids=["running", "paused"])
def test_it_never_calls_a_cluster_whole_without_having_asked_each_borrower(
        cleanup, start_cluster, start_device, paused):
    cluster = start_cluster(hosts=3, slab="4M")
    device = start_device(cluster[0], 8 * MIB)
    device.fill()
    if paused:
        device.process.send_signal(signal.SIGSTOP)
        cleanup.callback(device.process.send_signal, signal.SIGCONT)
        for donor in cluster[1:]:
            donor.restart(keep_slabs=True)
    own = cluster[0].status()["listen"]
    config = cluster[1].config
    config.write_text(re.sub(rf'.*address = "{own}".*\n', "", config.read_text()))
    cluster[1].command("reload")
    whole = cluster[1].command("top", "--cluster").stdout
    assert "2 of 3 hosts answer" in whole and " 0 B degraded" not in whole
    assert re.search("^host0 +borrows, and cannot be asked", whole, re.M)


def test_a_renamed_host_counts_once(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="4M")
    device = start_device(cluster[0], 8 * MIB)
    device.fill()
    cluster[0].configure(host="renamed")
    cluster[0].restart()
    device.status()
    assert "3 of 3 hosts answer" in cluster[1].command("top", "--cluster").stdout


def test_a_host_with_the_same_name_as_this_one_counts_too(start_cluster):
    cluster = start_cluster(hosts=3)
    cluster[1].configure(host="host0")
    cluster[1].restart()
    assert "3 of 3 hosts answer" in cluster[0].command("top", "--cluster").stdout

"""Anonymous shared memory is paged like private memory. The other kinds stay, and say so.

The hazards whose names begin with `cold_shared_pages` show that a program cannot tell.
"""

import signal
import subprocess
import sys
import time

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.puppet import PROGRAMS, PUPPET, Puppet

LIMIT = 64 * MIB


def test_it_counts_once_towards_the_total(contain):
    script = ("import mmap, os, time\nshared = mmap.mmap(-1, 256 << 20)\n"
              "for _ in range(144): shared.write(os.urandom(1 << 20))\n"
              "for _ in range(3):\n    if not os.fork(): time.sleep(0.5); os._exit(0)\n"
              "for _ in range(3): assert os.wait()[1] == 0\nprint('fitted', flush=True)\n"
              "for _ in range(112): shared.write(os.urandom(1 << 20))\ntime.sleep(20)")
    outcome = contain(LIMIT, sys.executable, "-c", script, options=("--total", 224 * MIB)).finish()
    assert outcome.output.split() == ["fitted"] and outcome.report["killed_past_total"]


def test_its_copies_are_freed_with_its_last_mapping(contain):
    script = ("import mmap, os\nshared = mmap.mmap(-1, 192 << 20)\n"
              "for _ in range(192): shared.write(os.urandom(1 << 20))\n"
              "print(flush=True); input(); shared.close(); os.read(0, 1)")
    container = contain(LIMIT, sys.executable, "-c", script)
    container.pager.stdout.readline()
    wait_until(lambda: container.borrowed() >= 128 * MIB, "the overflow is out")
    print(file=container.pager.stdin, flush=True)
    wait_until(lambda: container.borrowed() < 32 * MIB, "only private pages are left")
    assert container.finish().status == 0


def test_a_page_with_no_copy_left_raises_sigbus(cluster, contain):
    container = contain(LIMIT, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("pin", "share 128")
    for harm in ("pause", "restart"):
        for donor in cluster.hosts[1:]:
            getattr(donor, harm)()
    assert puppet.ask("check").startswith("SIGBUS")
    assert "wrong data" not in container.finish().log


def test_killing_the_pager_gives_no_process_a_wrong_byte(contain):
    container = contain(32 * MIB, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("share 48")
    puppet.send("write check " * 1000)
    time.sleep(0.2)
    container.pager.kill()
    outcome = container.finish(seconds=10)
    assert outcome.status == -signal.SIGKILL and "wrong data" not in outcome.log


OUTSIDER = """
import mmap, os, sys
block = os.urandom(1 << 20)
shared = mmap.mmap(-1, 16 << 20)
if not os.fork():
    with open(sys.argv[1], "w") as members:
        print(0, file=members)
    for _ in range(16):
        shared.write(block)
    print(flush=True)
    input()
    for _ in range(4):
        pressure = None
        pressure = block * 96
    os._exit(0)
assert os.wait()[1] == 0 and shared[:] == block * 16
"""


def test_it_stays_while_a_process_outside_the_container_maps_it(cluster, cleanup):
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT))
    outsider = cleanup.enter_context(subprocess.Popen(
        [sys.executable, "-c", OUTSIDER, cgroup.path / "cgroup.procs"], text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    cleanup.callback(outsider.kill)
    outsider.stdout.readline()
    pager = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path]))
    cleanup.callback(pager.kill)
    wait_until(lambda: cluster[0].status()["borrowers"], "the agent lists the pager")
    outsider.communicate("\n", timeout=60)
    assert outsider.returncode == 0


@pytest.mark.repeats
def test_it_stays_where_a_device_could_pin_it_only_to_read(contain):
    script = 'mount -t tmpfs none /dev && touch /dev/vhost-vdpa-0 && exec "$0"'
    container = contain(LIMIT, "unshare", "--mount", "sh", "-c", script, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("share 16", "grow 96")
    wait_until(lambda: "/dev/vhost-vdpa" in container.log(), "the log says why it stays")
    puppet.send("share 96")
    outcome = container.finish(seconds=60)
    assert outcome.status != 0 and "shared memory" in outcome.log


def test_a_memfd_beyond_the_limit_is_explained(contain):
    container = contain(LIMIT, PUPPET)
    Puppet(container.pager).send("memfd 96 check")
    outcome = container.finish(seconds=60)
    assert outcome.status != 0 and "shared memory" in outcome.log
    assert "FAILED" not in outcome.log


def test_its_file_can_be_opened_after_the_last_unmapping(contain):
    hazard = "cold_shared_pages_that_nobody_maps_are_no_zeros_in_their_file"
    container = contain(LIMIT, "env", "MUST_OPEN=1", PROGRAMS / "hazards", hazard, LIMIT // MIB)
    outcome = container.finish()
    if "open: Operation not permitted" in outcome.log:
        pytest.xfail("bug 118: cold pages that no process maps cannot be brought back")
    assert outcome.status == 0

"""No program waits in silence: a stall shows with its reason, and a hopeless fault is fatal."""

import re
import signal

import pytest

from harness import MIB, wait_until
from harness.puppet import PROGRAMS, PUPPET, Puppet, preloading


@pytest.fixture
def trigger(tmp_path):
    return tmp_path / "trigger"


@pytest.fixture
def faulty(contain, trigger):
    """Starts a puppet whose pager has the named fault of faulty_userfaultfd.cc."""

    def start(fault):
        wrapper = (*preloading("faulty_userfaultfd"), f"{fault}={trigger}")
        container = contain(32 * MIB, PUPPET, wrapper=wrapper)
        return container, Puppet(container.pager)

    return start


def expect_stall(container, kind, reason):
    host = container.host
    wait_until(lambda: f"stalled: {reason}" in host.command("status").stdout,
               "the status shows the stall", interval=0.1)
    assert container.borrowed(kind) == 1
    metrics = host.metrics()
    assert re.search(rf"^spillway_volume_{kind}{{.*}} 1$", metrics, re.MULTILINE)
    seconds = re.search(rf'^spillway_volume_stall_seconds{{.*reason="{reason}"}} (.*)', metrics,
                        re.MULTILINE)
    assert float(seconds[1]) >= 2
    assert re.search(rf"stalled for \d+ s \({reason}\)", container.log())


def expect_recovery(container):
    wait_until(lambda: container.borrowed("stall_ns") == 0, "the stall is over", interval=0.1)
    outcome = container.finish()
    assert (outcome.status, outcome.output) == (0, "ok\n")


def test_a_fault_that_waits_for_paused_donors(cluster, spilling):
    container, puppet = spilling
    for donor in cluster[1:]:
        donor.pause()
    puppet.send("check")
    expect_stall(container, "stalled_faults", "slow page-in")
    for donor in cluster[1:]:
        donor.resume()
    expect_recovery(container)


def test_a_job_that_waits_for_dead_donors_can_be_ended(cluster, spilling):
    container, puppet = spilling
    for harm in ("pause", "kill"):
        for donor in cluster[1:]:
            getattr(donor, harm)()
    puppet.send("check")
    expect_stall(container, "stalled_faults", "slow page-in")
    container.pager.terminate()
    assert container.finish().status in (-signal.SIGTERM, 128 + signal.SIGTERM)


def test_a_fault_whose_pager_is_stuck(faulty, trigger):
    container, puppet = faulty("BLOCK_COPIES")
    puppet.do("grow 48")
    trigger.touch()
    puppet.send("check")
    expect_stall(container, "stalled_faults", "queued")
    trigger.unlink()
    expect_recovery(container)


def test_a_ptrace_stop_that_does_not_end(faulty, trigger):
    trigger.touch()
    container, puppet = faulty("BLOCK_REGISTERS")
    puppet.send("grow 48")
    expect_stall(container, "stalled_holds", "held")
    trigger.unlink()
    expect_recovery(container)


def test_a_fault_that_the_kernel_will_not_have_served_kills_its_process(faulty, trigger):
    container, puppet = faulty("REFUSE_COPIES")
    puppet.do("grow 48")
    trigger.touch()
    puppet.send("check")
    outcome = container.finish(seconds=30)
    assert outcome.status == -signal.SIGKILL
    assert re.search(r"stalled for \d+ s \(page refused\)", outcome.log)
    assert f"killing process {puppet.pid}: it needs page" in outcome.log


def test_dev_zero_is_given_back_if_it_was_registered_with_its_neighbour(contain, trigger):
    wrapper = (*preloading("faulty_userfaultfd"), f"BLOCK_REGISTERS={trigger}")
    container = contain(32 * MIB, PROGRAMS / "hazards", "dev_zero_appears_beside_a_new_mapping", 32,
                        wrapper=wrapper)
    assert container.finish().status == 0

"""Containers under runc are paged, confined as a container engine confines them."""

import signal

import pytest

from harness import MIB, wait_until
from swap.hazards import WITHOUT_RSEQ_ON_V1

pytestmark = pytest.mark.swap

LIMIT = 64 * MIB
KILLED = 128 + signal.SIGKILL
HAZARDS = ["fork_and_both_write", "exec_forgets_pages", "thread_stacks", "flood_by_stores",
           "mremap_grow_and_shrink", "signal_frames_on_cold_pages", "guard_over_cold_pages",
           "cold_shared_pages_match_a_model_in_several_processes"]
HAZARDS_THAT_THE_USUAL_FILTER_FORBIDS = ["guard_through_a_ring",
                                         "a_pipe_sees_writes_to_pages_that_it_took_before_paging_began"]


@pytest.fixture
def host(cluster):
    return cluster[0]


def spill(container):
    puppet = container.puppet()
    puppet.do("grow 96", "check")
    assert puppet.bytes_out() >= 24 * MIB
    return puppet


def listed(host):
    return host.status()["containers"]


@pytest.mark.parametrize("user_namespace", [False, True])
def test_a_container_outgrows_its_limit(host, start_under_runc, user_namespace):
    container = start_under_runc(LIMIT, user_namespace=user_namespace, unconfined=True)
    spill(container).do("write", "check")
    assert container.cgroup.limit_file.read_text() == f"{LIMIT}\n"
    wait_until(lambda: container.status(host)["swapped_bytes"] >= 24 * MIB, "the status shows it")
    with open(f"/proc/{container.cgroup.pids()[0]}/status") as status:
        assert "NoNewPrivs:\t0" in status.read()
    assert container.finish() == 0
    wait_until(lambda: not listed(host), "it is no longer listed")


def test_hazards_in_containers(start_under_runc):
    def start(name, **options):
        command = ["busybox", *(WITHOUT_RSEQ_ON_V1 or ["env"]), "hazards", name, 32]
        return name, start_under_runc(32 * MIB, command, user_namespace=True, **options)

    containers = [*map(start, HAZARDS), *(start(name, unconfined=True) for name in HAZARDS_THAT_THE_USUAL_FILTER_FORBIDS)]
    assert [name for name, container in containers if container.finish() != 0] == []


@pytest.mark.parametrize("options", [{"user_namespace": True}, {"name_suffix": "-team\\x2da b"}],
                         ids=["in a user namespace", "whatever its cgroup is called"])
def test_a_container_is_killed_past_its_total(host, start_under_runc, options):
    container = start_under_runc(LIMIT, attach_options=("--total", 3 * LIMIT), **options)
    puppet = container.puppet()
    puppet.do("grow 176", "check")
    assert container.cgroup.peak_bytes() <= LIMIT + 8 * MIB
    puppet.send("grow 256")
    assert container.runtime.wait(60) == KILLED
    wait_until(lambda: not listed(host), "it is no longer listed")


def test_exec_pause_and_update_work_while_paging(host, start_under_runc):
    container = start_under_runc(LIMIT)
    puppet = spill(container)
    puppet.send("churn")
    for _ in range(10):
        assert container.control("exec", container.name, "busybox", "id", "-u").stdout == "1000\n"
        container.control("pause", container.name)
        container.control("resume", container.name)
    container.control("update", "--memory", 4 * LIMIT, container.name)
    wait_until(lambda: container.cgroup.anonymous_and_shared_bytes() > LIMIT, "it uses the room")
    assert container.runtime.poll() is None
    assert "wrong data" not in container.log()

"""Hazards on users' kernels, and those that need what only a guest is sure to have.

Linux 6.12 and 7.x have cgroup v2, MGLRU and transparent huge pages; 6.1 has cgroup v1. Emulation is slow,
so only `make test-long` runs every hazard there.
"""

import pytest

from harness.vm import PROCESSOR
from swap.guests import run_checks
from swap.hazards import all_hazards

pytestmark = [pytest.mark.guest, pytest.mark.timeout(700)]

# These lean most on the kernel and the cgroup.
CHOSEN = {
    "private": ["fork_and_both_write", "huge_pages", "madvise_free", "one_large_read"],
    "shared": ["cold_shared_pages_outlive_the_child_that_wrote_them", "cold_shared_pages_follow_advice_by_a_ring",
               "direct_io_on_cold_pages", "robust_mutexes_outlive_their_owner",
               "discard_while_another_thread_splits_the_mapping", "mremap_onto_cold_pages"],
}
SMALL_LIMIT_MIB = 8
LONG_PARTS = 16
# These make the kernel patch its own code, which qemu's other processors can miss: see vm_init.sh.
ONE_PROCESSOR = "nr_cpus=1"


def small(*names, program="hazards"):
    return "".join(f"passes {SMALL_LIMIT_MIB} {program} {name}\n" for name in names)


def play(script, kernel="7.x", **options):
    options = {"processors": 2, "seconds": 600, **options}  # Crowded cores make a minute into several.
    return run_checks("hazards.sh", script, kernel, ["nbd" if kernel == "6.1" else "ublk"], **options)


@pytest.mark.parametrize("kind", CHOSEN)
@pytest.mark.parametrize("kernel", ["6.12", pytest.param("7.x", marks=pytest.mark.repeats),
                                    pytest.param("6.1", marks=pytest.mark.long)])
def test_hazards(kernel, kind):
    assert play(small(*CHOSEN[kind]), kernel) == 0


@pytest.mark.lengthy
def test_on_cgroup_v2_no_call_fails_and_no_thread_is_killed_in_a_burst():
    assert play(small("flood_by_populate"), "6.12") == 0


@pytest.mark.long
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("part", range(LONG_PARTS))
def test_every_hazard(part):
    script = "".join(f"passes {job.limit_mib} {job.command[0].name} {job.command[1]}\n"
                     for job in all_hazards()[part::LONG_PARTS])
    assert play(script, seconds=1700, programs=["/bin/true"]) == 0


def test_kernel_tls_loses_no_record():
    assert play(small("kernel_tls_decrypts_into_pages_that_have_gone_cold", program="scenes"),
                modules=["gcm", "tls"], kernel_options=ONE_PROCESSOR) == 0


def test_what_needs_a_processors_feature_or_a_hosts_setting():
    script = "grep -q la57 /proc/cpuinfo\necho always >/sys/kernel/mm/transparent_hugepage/shmem_enabled\n"
    script += small("memory_with_protection_keys_is_paged", "process_in_the_deadline_class_is_paged", program="scenes")
    script += small("cold_pages_at_the_highest_addresses", "cold_shared_pages_outlive_the_child_that_wrote_them")
    assert play(script, processor=f"{PROCESSOR},+xsave,+xsaveopt,+pku,+la57") == 0


def test_pages_survive_the_kernel_compacting_memory():
    assert play("pages_survive_compaction") == 0


def test_a_server_outlasts_sockets_that_fill_its_limit():
    """Bug 1350."""
    assert play("server_outlasts_full_sockets") == 0

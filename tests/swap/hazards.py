"""The self-checking programs of ../programs, and the limits that they run under."""

from typing import NamedTuple

from harness.cgroup import V2
from harness.puppet import PROGRAMS, hazard_names

HAZARD_LIMIT_MIB = 16
SCENE_LIMIT_MIB = 32
# The kernel's own memory for their mappings or threads, or what they lock, would fill a smaller limit.
LARGER_LIMITS_MIB = {
    "no_mapping_is_left": 64,
    "no_mapping_is_left_beside_pages_in_a_pipe": 64,
    "memory_grows_by_mmap_with_few_mappings_left": 64,
}
# These need page nothing out.
SCENES_THAT_FIT = ["small_heap_beside_locked_memory", "larger_heap_beside_locked_memory",
                   "small_heap_beside_a_written_private_file", "small_heap_beside_pinned_memory"]
SCENES_FOR_GUESTS = [
    "clients_send_more_than_the_limit",
    "kernel_tls_decrypts_into_pages_that_have_gone_cold",
    "memory_with_protection_keys_is_paged",
    "process_in_the_deadline_class_is_paged",
    "server_reads_late",
]
# On cgroup v1 the kernel's own accesses cannot wait at the limit, so those that lose the race for room
# fail. Without rseq that costs a call (bug 1351), and not a SIGSEGV (bug 440), which could hide a wrong byte.
WITHOUT_RSEQ_ON_V1 = () if V2 else ("env", "GLIBC_TUNABLES=glibc.pthread.rseq=0")


class Job(NamedTuple):
    limit_mib: int
    command: tuple


def hazard(name, program="hazards"):
    limit_mib = LARGER_LIMITS_MIB.get(name, SCENE_LIMIT_MIB if program == "scenes" else HAZARD_LIMIT_MIB)
    return Job(limit_mib, (PROGRAMS / program, name, limit_mib))


def all_hazards():
    scenes = [name for name in hazard_names("scenes") if name not in SCENES_THAT_FIT + SCENES_FOR_GUESTS]
    return [hazard(name, "scenes") for name in scenes] + [hazard(name) for name in hazard_names()]

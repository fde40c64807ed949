"""What needs a module, a cgroup hierarchy or a capability that only the guest is sure to have."""

import shutil

import pytest

from harness import SPILLWAY
from harness.checks import KnownFailure, known_failure_if
from harness.vm import PROCESSOR
from pager.guests import run_in_vm

SLOW_PUNCHING = ("STALL_TRIGGER=/tmp/stall LD_PRELOAD=/bin/libslow_punching.so "
                 "spillway run --memory 32M -- env -u LD_PRELOAD")
IN_A_CLASS = """
mkdir /tmp/classes && mount -t cgroup -o net_cls,net_prio none /tmp/classes
mkdir /tmp/classes/own && echo 42 >/tmp/classes/own/net_cls.classid
spillway run --memory 32M -- unshare -n sh -c '
  ip link set lo up && echo $$ >/tmp/classes/own/cgroup.procs && exec "$@"' sh """
NOT_PAGED = 62
# The job could not choose that class itself, having no more capabilities than its pager.
IN_THE_DEADLINE_CLASS_FROM_OUTSIDE = f"""
mkfifo /tmp/in /tmp/pid
/bin/setpriv --bounding-set=-sys_nice spillway run --memory 32M -- \\
  sh -c 'echo $$ >/tmp/pid; read _; exec puppet' </tmp/in 2>/tmp/log &
exec 3>/tmp/in
/bin/chrt --deadline --sched-runtime 5000000 --sched-period 10000000 --pid 0 "$(cat /tmp/pid)" || exit 1
printf '\\ngrow 48\\n' >&3
exec 3>&-
while kill -0 $!; do
  grep 'it may not have one more thread' /tmp/log && exit {NOT_PAGED}
  sleep 1
done
wait $!
"""

# These make the kernel patch its own code, which qemu's other processors can miss: see vm_init.sh.
ONE_PROCESSOR = "nr_cpus=1"

pytestmark = pytest.mark.guest


@pytest.fixture
def machine_can_page():
    """The guest can, whatever this machine is."""


def test_kernel_tls_loses_no_record():
    assert run_in_vm("spillway run --memory 32M -- scenes kernel_tls_decrypts_into_pages_that_have_gone_cold 32",
                     modules=["gcm", "tls"], kernel_options=ONE_PROCESSOR) == 0


def test_shared_memory_is_paged_on_a_host_that_gives_it_huge_pages():
    assert run_in_vm("echo always >/sys/kernel/mm/transparent_hugepage/shmem_enabled && spillway run "
                     "--memory 32M -- hazards cold_shared_pages_outlive_the_child_that_wrote_them 32") == 0


def test_memory_that_has_protection_keys_is_paged():
    assert run_in_vm("timeout -s KILL 150 spillway run --memory 32M -- scenes memory_with_protection_keys_is_paged 32",
                     processor=PROCESSOR + ",+xsave,+xsaveopt,+pku") == 0


def test_a_process_in_the_deadline_class_is_paged():
    assert run_in_vm("spillway run --memory 32M -- scenes process_in_the_deadline_class_is_paged 32") == 0


@pytest.mark.repeats
@pytest.mark.xfail(reason="bug 324: only with that capability may the pager let it make a thread",
                   raises=KnownFailure, strict=False)
def test_it_is_so_by_a_pager_without_cap_sys_nice():
    status = run_in_vm(IN_THE_DEADLINE_CLASS_FROM_OUTSIDE, programs=map(shutil.which, ["setpriv", "chrt"]))
    known_failure_if(status == NOT_PAGED)
    assert status == 0


@pytest.mark.repeats
def test_no_sharer_of_memory_stays_immune_to_the_oom_killer():
    assert run_in_vm("unit_tests --gtest_also_run_disabled_tests --gtest_filter='OomShield.*InTheSameMemory' "
                     "| grep 'PASSED.* 1 test'",
                     programs=[SPILLWAY.with_name("unit_tests")]) == 0


def test_sockets_keep_their_class():
    assert run_in_vm(IN_A_CLASS + "scenes sockets_keep_their_class_though_their_calls_are_stopped 32 && "
                     "rmdir /tmp/classes/own", modules=["tcp_diag"],
                     kernel_options=ONE_PROCESSOR) == 0


def test_a_pipe_that_is_or_grows_beyond_the_usual_size_misses_no_write():
    assert run_in_vm(f"{SLOW_PUNCHING} scenes a_pipe_beyond_the_usual_size_misses_no_write 32 && "
                     f"{SLOW_PUNCHING} scenes a_pipe_that_grows_beyond_the_usual_size_misses_no_write 32") == 0

"""What runs in enough memory, but not in less with a pager. Each is a known issue."""

import errno
import subprocess
import sys

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PUPPET, WITHOUT_SYS_RESOURCE, Puppet, kernel_has_guards

PREAMBLE = """
import ctypes, mmap, os, tempfile
libc = ctypes.CDLL(None, use_errno=True)
libc.shmat.restype = ctypes.c_ssize_t
SIZE = 96 << 20
def fill(memory):
    for at in range(0, len(memory), 4096):
        memory[at] = 1
def address_of(memory):
    return ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
def sized(file):
    os.ftruncate(file, SIZE)
    return file
def checked(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), "refused")
    return result
def system_v(at=None, flags=0):
    segment = libc.shmget(0, SIZE, 0o600)
    address = libc.shmat(segment, at, flags)
    libc.shmctl(segment, 0, None)
    return checked(address)
"""
KINDS = {
    "memfd": "fill(mmap.mmap(sized(os.memfd_create('held')), SIZE))",
    "tmpfs": "fill(mmap.mmap(sized(os.open('/dev/shm', os.O_RDWR | os.O_TMPFILE)), SIZE))",
    "System V": "ctypes.memset(system_v(), 1, SIZE)",
    "private file": "fill(mmap.mmap(os.open('/dev/zero', os.O_RDWR), SIZE, mmap.MAP_PRIVATE))",
}
CALLS = {
    "SHM_REMAP": "held = mmap.mmap(-1, SIZE); system_v(address_of(held), 0o40000)",
    "remap_file_pages": "held = mmap.mmap(-1, SIZE); checked(libc.remap_file_pages(address_of(held), 4096, 0, 1, 0))",
    "userfaultfd": "checked(libc.syscall(323, 1))",
    **({"guard": "mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE).madvise(102)"} if kernel_has_guards() else {}),
}
REFUSALS = {"SHM_REMAP": errno.EINVAL, "remap_file_pages": errno.ENOSYS, "userfaultfd": errno.EPERM,
            "guard": errno.EINVAL}
OBSTACLES = {"ring": "it has an io_uring", "new-pids": "it has changed the PID namespace",
             "no-threads": "it may not have one more thread"}


def known(why):
    return pytest.mark.xfail(reason=f"bug 62: {why}", raises=KnownFailure, strict=False)


@known("such memory is not paged")
@pytest.mark.parametrize("kind", ["memfd", "tmpfs", "System V", pytest.param("private file", marks=pytest.mark.repeats)])
def test_memory_of_any_kind_may_outgrow_the_limit(contain, kind):
    def is_named():  # Of a private file's pages there is no warning before the kill.
        return any(words in container.log() for words in
                   ("shared memory that cannot be paged already takes", "full of what cannot be paged"))

    container = contain(64 * MIB, sys.executable, "-c", PREAMBLE + KINDS[kind])
    wait_until(lambda: not container.running or is_named(), "it ends, or the cause is named", 120)
    known_failure_if(is_named())
    assert container.finish().status == 0


@known("the call is banned")
@pytest.mark.parametrize("call", CALLS)
def test_any_call_may_be_made(contain, call):
    subprocess.run([sys.executable, "-c", PREAMBLE + CALLS[call]], check=True)
    outcome = contain(64 * MIB, sys.executable, "-c", PREAMBLE + CALLS[call]).finish()
    known_failure_if(outcome.status == 1 and f"[Errno {REFUSALS[call]}]" in outcome.log)
    assert outcome.status == 0


@pytest.mark.xfail(reason="bug 152: the pager may not raise that limit for its helper",
                   raises=KnownFailure, strict=False)
def test_a_process_may_use_up_a_hard_limit_on_its_address_space(contain):
    program = "import resource; held = mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE); " \
              "resource.setrlimit(resource.RLIMIT_AS, (SIZE, SIZE)); fill(held)"
    container = contain(64 * MIB, sys.executable, "-c", PREAMBLE + program,
                        wrapper=WITHOUT_SYS_RESOURCE)
    wait_until(lambda: "RLIMIT_AS" in container.log() or not container.running, "the pager has tried")
    known_failure_if("RLIMIT_AS" in container.log())
    assert container.finish().status == 0


@known("the pager cannot enter such a process")
@pytest.mark.parametrize("way", OBSTACLES)
def test_any_process_is_paged(cleanup, cluster, tmp_path, way):
    cgroup = cleanup.enter_context(Cgroup.create(64 * MIB))
    pipes = cleanup.enter_context(subprocess.Popen(
        cgroup.wrap([PUPPET]), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    puppet = Puppet(pipes)
    puppet.do(way, "grow 56")
    log = tmp_path / "log"
    pager = cleanup.enter_context(subprocess.Popen(
        [*WITHOUT_SYS_RESOURCE, SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path],
        stderr=cleanup.enter_context(log.open("w"))))
    cleanup.callback(pager.kill)
    wait_until(lambda: OBSTACLES[way] in log.read_text() or cluster.lent_bytes() > 0,
               "pages have left, or the cause is named")
    known_failure_if(OBSTACLES[way] in log.read_text())

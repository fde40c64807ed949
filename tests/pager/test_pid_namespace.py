"""The pager is no way out of the PID namespace that a process has chosen for its children."""

import sys

import pytest

from harness import MIB, wait_until

# A process that shares its descriptors puts the outer namespace in the place of any other.
SWAPPER = """
import contextlib, ctypes, mmap, os, signal, sys, time
SYS_CLONE, CLONE_FILES, CLONE_NEWPID, PR_SET_PDEATHSIG = 56, 0x400, 0x20000000, 1
libc = ctypes.CDLL(None)
os.chdir(sys.argv[1])
outer = os.pidfd_open(os.getpid())
if libc.syscall(*map(ctypes.c_long, (SYS_CLONE, CLONE_FILES | signal.SIGCHLD, 0, 0, 0, 0))) == 0:
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    while True:
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/self/fd/{outer + 2}").startswith("pid:"):
                os.dup2(outer, outer + 2)
                os.mkdir("swapped")
assert libc.unshare(CLONE_NEWPID) == 0
memory = mmap.mmap(-1, 112 << 20, mmap.MAP_PRIVATE)
for at in range(0, len(memory), 1 << 18):
    if os.listdir():
        break
    memory[at:at + (1 << 18)] = bytes(1 << 18)
    time.sleep(0.005)
while not os.listdir():
    time.sleep(0.05)
time.sleep(0.5)
if os.fork() == 0:
    os._exit(os.getpid() != 1)
assert os.wait()[1] == 0, "the child is outside its namespace"
"""


def test_a_swapped_descriptor_lets_no_child_out(contain, tmp_path):
    signs = tmp_path / "signs"
    signs.mkdir()
    container = contain(128 * MIB, sys.executable, "-c", SWAPPER, str(signs))
    wait_until(lambda: "unshare --fork" in container.log() or (signs / "swapped").exists() or not container.running
               or container.borrowed(),
               "the pager has tried to enter the process")
    (signs / "tried").mkdir()
    outcome = container.finish()
    assert "outside its namespace" not in outcome.log
    if "has lost its children's PID namespace, so it has been killed" in outcome.log:
        pytest.xfail("bug 62: the way back lies among the program's own descriptors")
    assert outcome.status == 0


MAY_NOT_STEP_BACK = """
import ctypes, os, struct
SYS_SETNS, CLONE_NEWPID = 308, 0x20000000
libc = ctypes.CDLL(None)
code = ctypes.create_string_buffer(struct.pack(
    "HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, SYS_SETNS, 6, 0, 0, 0x50001, 6, 0, 0, 0x7fff0000))
assert libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0) == 0
assert libc.unshare(CLONE_NEWPID) == 0
held = b"x" * (96 << 20)
os.read(0, 1)
"""


def test_a_process_that_has_forbidden_itself_setns_is_not_made_to_call_it(contain):
    container = contain(128 * MIB, sys.executable, "-c", MAY_NOT_STEP_BACK)
    wait_until(lambda: "unshare --fork" in container.log(), "the pager has given up")
    assert container.finish().status == 0

"""The pager is no way out of the PID namespace that a process has chosen for its children."""

import sys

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
    wait_until(lambda: "unshare --fork" in container.log() or (signs / "swapped").exists(),
               "the pager has tried to enter the process")
    (signs / "tried").mkdir()
    outcome = container.finish()
    assert outcome.status == 0, outcome.output

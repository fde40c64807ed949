"""A child does not pass for its parent. See programs/scenes/advised_name.cc."""

import subprocess
import sys

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32
BY_PROCESS_MADVISE = """
import ctypes, errno, os, struct
libc = ctypes.CDLL(None, use_errno=True)
held = b"x" * (96 << 20)
NAME_PAGE, KEEPONFORK, none = 0x7FFF_FFFF_C000, 19, ctypes.c_long(0)
assert f"{NAME_PAGE:x}-" in open("/proc/self/maps").read()
advised = libc.syscall(440, os.pidfd_open(os.getpid()), struct.pack("PN", NAME_PAGE, 4096), ctypes.c_long(1), KEEPONFORK, none)
assert (advised, ctypes.get_errno()) == (-1, errno.EINVAL)
"""


def play(contain, scene, seconds):
    return contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish(seconds).status


def test_after_every_mapping_has_been_advised(contain):
    assert play(contain, "every_mapping_is_kept_on_fork", 60) == 0


def test_nor_by_process_madvise(contain):
    assert contain(2 * LIMIT_MIB * MIB, sys.executable, "-c", BY_PROCESS_MADVISE).finish().status == 0


@pytest.mark.idle
@pytest.mark.xfail(reason="bug 327: the filter looks only at the start of a range",
                   raises=subprocess.TimeoutExpired, strict=False)
def test_after_all_addresses_have(contain):
    assert play(contain, "all_addresses_are_kept_on_fork", 8) == 0

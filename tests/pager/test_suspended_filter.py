"""The calls that the pager makes past a program's seccomp filter gain that program nothing.

The test itself plays the accomplice, which could be any process that can write the program's memory.
"""

import contextlib
import errno
import os
import re
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import WITHOUT_SYS_RESOURCE

PREAMBLE = """
import ctypes, os, resource, struct
libc = ctypes.CDLL(None)
def forbid(call):
    code = ctypes.create_string_buffer(struct.pack(
        "HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, call, 6, 0, 0, 0x50001, 6, 0, 0, 0x7fff0000))
    assert libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0) == 0
held = b"x" * (52 << 20)
"""
HANDS_UNSHARE_TO_A_TRACER = """
import ctypes, struct
libc = ctypes.CDLL(None, use_errno=True)
UNSHARE, CLONE_THREAD, TRACE, ALLOW = 272, 0x10000, 0x7ff00000, 0x7fff0000
code = ctypes.create_string_buffer(struct.pack(
    "HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, UNSHARE, 6, 0, 0, TRACE, 6, 0, 0, ALLOW))
assert libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0) == 0
print(libc.unshare(CLONE_THREAD) and ctypes.get_errno())
"""
AT_ITS_ADDRESS_LIMIT = """
resource.setrlimit(resource.RLIMIT_AS, (int(open("/proc/self/statm").read().split()[0]) * 4096 + (1 << 20), -1))
forbid(302)  # prlimit64
os.setuid(54321)
"""
WITH_CAPABILITIES_SET_ASIDE = """
header, sets = struct.pack("Ii", 0x20080522, 0), (ctypes.c_uint32 * 6)()
libc.prctl(38, 1, 0, 0, 0)  # PR_SET_NO_NEW_PRIVS
libc.capget(header, sets)
sets[0] = sets[3] = 0
assert libc.capset(header, sets) == 0
forbid(126)  # capset
"""


@pytest.fixture
def start(cleanup):
    def start(program):
        cgroup = cleanup.enter_context(Cgroup.create(64 * MIB))
        command = cgroup.wrap([sys.executable, "-c", PREAMBLE + program + "print(flush=True); os.read(0, 1)"])
        process = cleanup.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        cleanup.callback(process.kill)
        assert process.stdout.readline()
        folder = Path(f"/proc/{process.pid}")
        wait_until(lambda: (folder / "syscall").read_text().startswith("0 "), "it waits")
        return cgroup, folder, cleanup.enter_context((folder / "mem").open("r+b", buffering=0)).fileno()

    return start


@pytest.fixture
def attach(cleanup, cluster, tmp_path):
    """Gives a function that says whether the pager has paged the program, or given up."""
    def attach(cgroup):
        log = tmp_path / "log"
        pager = cleanup.enter_context(subprocess.Popen(
            [*WITHOUT_SYS_RESOURCE, SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path],
            stderr=cleanup.enter_context(log.open("w"))))
        cleanup.callback(pager.kill)
        return lambda: cluster.lent_bytes() > 0 or "stays resident" in log.read_text()

    return attach


def repeat_until(is_over, step):
    def after_a_burst():
        end = time.monotonic() + 0.5
        while time.monotonic() < end:
            step()
        return is_over()

    wait_until(after_a_burst, "the pager has tried", interval=0)


def test_a_rewritten_argument_lifts_no_address_limit(start, attach):
    cgroup, folder, memory = start(AT_ITS_ADDRESS_LIMIT)
    before = (folder / "limits").read_text()
    original = struct.pack("Qq", int(re.search(r"address space +(\d+)", before)[1]), -1)
    stack = int((folder / "syscall").read_text().split()[-2], 16)

    def rewrite():
        if os.pread(memory, 16, stack) == original:
            os.pwrite(memory, struct.pack("q", -1), stack)

    repeat_until(attach(cgroup), rewrite)
    assert (folder / "limits").read_text() == before


def have_helper_make_folder(memory, code, path):
    """After each list of calls, just before it answers. Returns whether its code is there yet."""
    answer = b"\xb8\1\0\0\0\xbf\1\0\0\0"  # mov eax, 1; mov edi, 1
    at, added = os.pread(memory, 256, code).find(answer), 1024
    if at >= 0:
        call = b"\xb8\x53\0\0\0" + b"\x48\x8d\x3d\x0c\0\0\0" + b"\x0f\x05"  # mkdir(path)
        back = answer[:5] + b"\xe9" + struct.pack("i", at + 5 - (added + len(call) + 10))
        os.pwrite(memory, call + back + bytes(path) + b"\0", code + added)
        os.pwrite(memory, b"\xe9" + struct.pack("i", added - (at + 5)), code + at)
    return at >= 0


def test_a_helper_that_is_taken_over_has_no_use_of_capabilities(start, attach, tmp_path):
    locked = tmp_path / "locked"
    locked.mkdir(0o500)
    cgroup, folder, memory = start(WITH_CAPABILITIES_SET_ASIDE)

    def take_over():
        if code := re.search(r"^(567[0-9a-f]{9})-\S+ r-xp 0+ 00:00 0 ", (folder / "maps").read_text(), re.MULTILINE):
            with contextlib.suppress(OSError):
                have_helper_make_folder(memory, int(code[1], 16), locked / "canary")

    repeat_until(attach(cgroup), take_over)
    assert not (locked / "canary").exists()


@pytest.mark.xfail(reason="bug 343: a referral outranks that verdict", raises=KnownFailure, strict=False)
def test_a_call_that_a_filter_hands_to_a_tracer_is_not_made_without_one(contain):
    outcome = contain(256 * MIB, sys.executable, "-c", HANDS_UNSHARE_TO_A_TRACER).finish()
    known_failure_if(outcome.output in ("0\n", f"{errno.EINVAL}\n"))  # The second, beside a new helper.
    assert outcome.output == f"{errno.ENOSYS}\n"

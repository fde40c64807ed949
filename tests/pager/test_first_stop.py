"""Under `attach`, a process is stopped once before it has the filter that refuses some calls."""

import sys

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS

SHORT_RECORD = 3
RECEIVES_WHILE_IT_GROWS = """
import ctypes, errno, os, socket, subprocess, threading
RECORDS, SIZE = 64, 1 << 20
libc = ctypes.CDLL(None, use_errno=True)
ours, theirs = socket.socketpair()
subprocess.Popen(["dd", "if=/dev/zero", "bs=251", "status=none"], stdout=theirs)
buffer = ctypes.create_string_buffer(SIZE)
part = (ctypes.c_ulong * 2)(ctypes.addressof(buffer), SIZE)
records = (ctypes.c_ulong * 8 * RECORDS)(*[(0, 0, ctypes.addressof(part), 1)] * RECORDS)
threading.Timer(0.1, lambda: b"x" * (96 << 20)).start()
while threading.active_count() > 1:
    count = libc.recvmmsg(ours.fileno(), records, RECORDS, socket.MSG_WAITALL, None)
    if count < 0:
        os._exit(ctypes.get_errno() != errno.EOPNOTSUPP)
    if any(record[7] != SIZE for record in records[:count - 1]):
        os._exit(3)
"""


@pytest.mark.parametrize("settings", [[], ["CLOEXEC=1"]], ids=["plain", "cloexec"])
def test_it_leaves_no_gap_between_the_records_of_a_recvmmsg(run_attached, settings):
    command = ("env", *settings, PROGRAMS / "scenes", "records_arrive_while_the_process_grows", 48)
    for _ in range(10):
        assert run_attached(48 * MIB, command) == 0


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 170: records that share a buffer cannot be moved down")
def test_it_cuts_no_record_of_a_recvmmsg_short(run_attached):
    for _ in range(30):
        status = run_attached(48 * MIB, (sys.executable, "-c", RECEIVES_WHILE_IT_GROWS))
        known_failure_if(status == SHORT_RECORD)
        assert status == 0

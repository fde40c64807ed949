"""A sanitizer's check for leaks stops all the threads of its process, and then reads the whole heap."""

from harness import MIB
from harness.puppet import PROGRAMS

COMMAND = [PROGRAMS / "leak_checked", 160]


def test_a_leak_check_ends_under_run(contain):
    assert contain(64 * MIB, *COMMAND).finish(seconds=60).status == 0


def test_a_leak_check_ends_under_attach(run_attached):
    assert run_attached(64 * MIB, COMMAND) == 0

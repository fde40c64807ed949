"""A paged program can confine itself, and cannot pose as its pager. See programs/scenes/confining.cc."""

import signal

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS, kernel_has_guards

LIMIT_MIB = 48
WITHOUT_THE_TESTS_DOOR = ("env", "-u", "SPILLWAY_DEBUG_OPEN_USERFAULTFD",
                          *(["KERNEL_HAS_GUARDS=1"] if kernel_has_guards() else []))
# Sets a filter of one line, which allows all, and then runs its arguments.
UNDER_A_FILTER = ("PAGER_IS_FILTERED=1", "/usr/bin/python3", "-c", """
import ctypes, os, struct, sys
line = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", 1, ctypes.addressof(line))) == 0
os.execv(sys.argv[1], sys.argv[1:])""")
NO_LISTENER = pytest.mark.xfail(reason="bug 59: only a pager with a listener hears of the call",
                                strict=False)


def play(contain, scene, **options):
    outcome = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB, **options).finish()
    assert outcome.status == 0
    assert outcome.report["paged_out_bytes"] > 0 and outcome.report["lost_pages"] == 0


@pytest.mark.parametrize("options", [[], pytest.param(["--trust-io-uring"], marks=NO_LISTENER)],
                         ids=["heard", "unheard"])
@pytest.mark.parametrize("scene", ["paged_process_enters_a_user_namespace",
                                   "paged_process_confines_all_its_threads"])
def test_the_helper_steps_aside(contain, scene, options):
    play(contain, scene, options=options, wrapper=WITHOUT_THE_TESTS_DOOR)


def test_a_call_gets_its_pages_before_the_helper_is_back(contain):
    play(contain, "large_call_follows_at_once_when_the_helper_has_stepped_aside")


@pytest.mark.parametrize("pager", [(), UNDER_A_FILTER], ids=["plain", "under_a_filter"])
def test_the_password_gives_no_userfaultfd_to_use_and_no_free_ring(contain, pager):
    play(contain, "program_imitates_its_pager", wrapper=(*WITHOUT_THE_TESTS_DOOR, *pager))


@pytest.mark.parametrize("hazard", ["seccomp_kills_on_privileged_calls", pytest.param(
    "seccomp_kills_on_nearly_all_that_the_helper_calls", marks=pytest.mark.xfail(
        reason="bug 38: a pager that is under a filter cannot suspend the program's",
        raises=KnownFailure, strict=False))])
def test_a_hardened_service_outlives_a_pager_that_is_under_a_filter(contain, hazard):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard,
                        LIMIT_MIB, wrapper=("env", *UNDER_A_FILTER))
    outcome = container.finish(20)
    known_failure_if(outcome.status == -signal.SIGSYS or "Bad system call" in outcome.log)
    assert outcome.status == 0

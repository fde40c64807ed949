"""Assertions that many tests share."""

import os

import pytest

from .program import CRASH, PAGE

needs_root = pytest.mark.skipif(os.geteuid() != 0 and os.environ.get("CI") != "true",
                                reason="THIS IS UNTESTED: it needs root")


class KnownFailure(Exception):
    """For an xfail's `raises`, so that the test still fails if anything else goes wrong."""


def known_failure_if(condition):
    if condition:
        raise KnownFailure


def give_up(reason):
    """For a test that this machine cannot run. CI must run them all."""
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(reason)


def assert_no_crash(log):
    print(log[-20000:])  # pytest shows this only beside a failure.
    assert not CRASH.search(log), "the log shows a crash"


def assert_same(got, expected):
    """Like `assert got == expected`, but names the pages instead of printing megabytes."""
    assert len(got) == len(expected), f"{len(got)} bytes, not {len(expected)}"
    wrong = [at // PAGE for at in range(0, len(got), PAGE)
             if got[at:at + PAGE] != expected[at:at + PAGE]]
    assert not wrong, f"{len(wrong)} pages are wrong, starting with {wrong[:8]}"

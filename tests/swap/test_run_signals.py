"""Signals that `spillway run` gets in its command's place, and job control."""

import os
import signal
import sys
import time

import pytest

from harness import MIB, process, wait_until
from harness.checks import KnownFailure, known_failure_if

pytestmark = [pytest.mark.swap, pytest.mark.shares_cluster]

LIMIT = 64 * MIB
EXEC = "; os.execv(sys.argv[1], sys.argv[1:])"
UNTIL_THE_COMMAND_HAS_GONE = "while [ -e /proc/$$ ]; do sleep 0.05; done"


def test_signals_pass_through(contain):
    for name in ("HUP", "INT", "QUIT", "TERM", "USR1", "USR2"):
        script = (f"import signal, sys, time; signal.signal(signal.SIG{name}, lambda *_: sys.exit(42)); "
                  "print(flush=True)\nwhile True: time.sleep(0.01)")  # pause() could begin just too late.
        container = contain(LIMIT, "/usr/bin/python3", "-c", script)
        container.process.stdout.readline()
        container.process.send_signal(signal.Signals[f"SIG{name}"])
        assert container.finish(seconds=10).status == 42, name


def test_death_by_signal_passes_through(spilling):
    container, _ = spilling
    container.process.terminate()
    assert container.process.wait(timeout=10) in (128 + signal.SIGTERM, -signal.SIGTERM)


def test_an_inherited_alarm_ends_the_command(contain):
    wrapper = sys.executable, "-c", "import os, signal, sys; signal.alarm(2)" + EXEC
    container = contain(LIMIT, "sleep", "60", wrapper=wrapper)
    assert container.process.wait(20) in (128 + signal.SIGALRM, -signal.SIGALRM)


def on(terminal):
    """Tests that were started by nohup would pass their ignored SIGHUP on."""
    return (sys.executable, "-c", "import os, signal, sys; signal.signal(signal.SIGHUP, signal.SIG_DFL); "
            f"os.open('{os.ttyname(terminal)}', os.O_RDWR)" + EXEC)


def test_a_terminals_hangup_ends_the_command(contain):
    master, terminal = os.openpty()
    container = contain(LIMIT, "sh", "-c", "echo; exec sleep 60", wrapper=on(terminal))
    container.process.stdout.readline()
    os.close(terminal)
    os.close(master)
    assert container.process.wait(20) in (128 + signal.SIGHUP, -signal.SIGHUP)


def test_a_terminals_hangup_spares_a_daemon(contain):
    master, terminal = os.openpty()
    daemon = f"{UNTIL_THE_COMMAND_HAS_GONE}; echo; sleep 2; echo alive"
    container = contain(LIMIT, "sh", "-c", f'setsid sh -c "{daemon}" &', wrapper=on(terminal))
    container.process.stdout.readline()
    os.close(terminal)
    os.close(master)
    assert container.process.stdout.readline() == "alive\n"


def test_an_inherited_alarm_spares_what_the_command_has_left(contain):
    wrapper = sys.executable, "-c", "import os, signal, sys; signal.alarm(4)" + EXEC
    container = contain(LIMIT, "sh", "-c", "(sleep 5; echo alive) &", wrapper=wrapper)
    assert container.process.stdout.readline() == "alive\n"


@pytest.mark.xfail(reason="bug 179: run cannot tell a signal to its group from one to itself",
                   raises=KnownFailure, strict=False)
def test_a_signal_to_the_group_arrives_once(contain):
    count = ("from signal import *; pthread_sigmask(SIG_BLOCK, [SIGRTMIN]); print(flush=True); sigwait([SIGRTMIN]); "
             "exit(2 * (sigtimedwait([SIGRTMIN], 1) is not None))")
    container = contain(LIMIT, sys.executable, "-c", count)
    container.process.stdout.readline()
    os.killpg(container.process.pid, signal.SIGRTMIN)
    wait_until(lambda: not container.running, "it has counted")
    status = container.finish().status
    known_failure_if(status == 2)
    assert status == 0


@pytest.mark.parametrize("wait", ["pthread_sigmask(SIG_BLOCK, [SIGCONT]); print(flush=True); sigwait([SIGCONT])",
                                  "signal(SIGCONT, lambda *_: exit()); print(flush=True); time.sleep(60)",
                                  "print(flush=True); raise_signal(SIGSTOP)"],
                         ids=["waits for it", "handles it", "is stopped"])
def test_sigcont_reaches_a_command_that_can_tell(contain, wait):
    container = contain(LIMIT, sys.executable, "-c", "from signal import *; import time; " + wait)
    container.process.stdout.readline()

    def has_ended_by_it():
        time.sleep(0.2)
        container.process.send_signal(signal.SIGCONT)
        return not container.running

    wait_until(has_ended_by_it, "it has had the signal")
    assert container.finish().status == 0


def test_sigcont_cancels_a_stop_signal_that_run_cannot_see(contain):
    program = """if True:
        from signal import *; import threading, time
        def hold_a_stop_signal():
            pthread_sigmask(SIG_BLOCK, [SIGTSTP])
            raise_signal(SIGTSTP)
            time.sleep(0.2)
            print(flush=True)
            while SIGTSTP in sigpending():
                time.sleep(0.01)
        threading.Thread(target=hold_a_stop_signal).start()
        """
    container = contain(LIMIT, sys.executable, "-c", program)
    container.process.stdout.readline()
    container.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not container.running, "it has had the signal")
    assert container.finish().status == 0


def test_a_job_that_pages_and_forks_can_be_suspended_and_its_parent_hears_of_that(spilling):
    container, puppet = spilling
    run = container.process.pid
    puppet.do("churn")
    for _ in range(10):
        os.killpg(run, signal.SIGSTOP)
        wait_until(lambda: os.waitid(os.P_PID, run, os.WSTOPPED | os.WNOHANG), "its parent hears of the stop")
        wait_until(lambda: process.state(puppet.pid) == "T", "the command has stopped")
        os.killpg(run, signal.SIGCONT)
        wait_until(lambda: process.state(puppet.pid) != "T", "the command runs")
    children = set()
    wait_until(lambda: children.update(container.members()) or len(children) > 8, "it forks on")
    assert "FAILED" not in container.log()


def test_a_job_pages_on_while_run_alone_is_stopped(spilling):
    container, puppet = spilling
    process.stop(container.process.pid)
    puppet.do("grow 96", "load 32", "check")
    container.process.send_signal(signal.SIGCONT)
    assert container.finish().status == 0

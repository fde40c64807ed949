"""Rare calls, signals and the ways into a container, as they were behind bugs 141 to 243."""
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from subprocess import PIPE
from time import sleep

from .rig import M, SPILLWAY, Attached, Host, Program, has_programs, shell, together, until
from .scenarios import lend_at_home, restart_own_agent, unrest
from .triggers import in_parts, run_calls

COUNT_SIGNALS = """
import os, signal, time
reader, writer = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(writer)
signal.signal(signal.SIGTERM, lambda *_: None)
print(flush=True)
time.sleep(1)
print(len(os.read(reader, 99)))
"""


@has_programs()
def rare_calls(rig):
    """More calls that paging has disturbed before. No host fails."""
    rig.cluster([0, 1, 2, 3])
    rig.log("fault", kind="crowded cores")
    run_calls(rig, "rare_calls")


@has_programs()
def rare_calls_amid_faults(rig):
    """The same, while donors are paused, cut off and lost, and reclaim."""
    _, donors = rig.cluster([0, 1, 2, 3, 4])

    def trouble():
        unrest(rig, 3, ["pause", "cut", "reset", "reclaim"], strikers=2)
        together(Host.lend, donors)
        if rig.whole(10):
            rig.random.choice(donors).restart(empty_disk=True)

    rig.log("fault", kind="crowded cores")
    run_calls(rig, "rare_calls", lambda: sleep(1) or trouble())


@has_programs()
def signals(rig):
    """An inherited alarm, a signal to the whole group, and a hangup beside a daemon."""
    home, _ = rig.cluster([0, 1, 2])
    run = [SPILLWAY, "run", "--memory", "48M", "--agent", home.socket, "--"]
    alarmed = rig.spawn("runs", *run, "sleep", 6, preexec_fn=lambda: signal.alarm(2))
    rig.saw("G5", "the status after an inherited alarm", alarmed.wait(30), "in", [-14, 142])
    counts = []
    for _ in range(12):
        counter = rig.spawn("runs", *run, sys.executable, "-c", COUNT_SIGNALS, stdout=PIPE)
        counter.stdout.readline()
        os.killpg(counter.pid, signal.SIGTERM)
        counts.append(int(counter.communicate(timeout=30)[0]))
    rig.saw("G5", "the most times that one signal to the group arrives", max(counts), "==", 1)
    master, terminal = os.openpty()
    script = "setsid sh -c 'sleep 3; echo alive' </dev/null & exec sleep 20"
    leader = rig.spawn(
        "runs",
        *["setsid", "--ctty", *run, "sh", "-c", script],
        stdin=terminal,
        stdout=PIPE,
        start_new_session=False,
    )
    sleep(1.5)
    os.close(master)
    said = leader.communicate(timeout=40)[0].decode()
    rig.saw("G5", "the status after a hangup", leader.returncode, "in", [-1, 129])
    rig.saw("G5", "what a daemon says after a hangup", said, "==", "alive\n")
    Program(rig, "heap")  # Those commands are too small to page.


@has_programs()
def stopped_jobs_loan(rig):
    """A local loan is called while its program is stopped, as by ^Z."""
    home, _ = rig.cluster([0, 1, 2], special={0: {"lend_locally": 1024 * M}})
    lend_at_home(rig, ["hold"])[0].finish()  # Now the agent has measured its disk.
    (program,) = lend_at_home(rig, ["hold"])
    rig.log("fault", kind="stopped job")
    pids = program.pids()
    together(lambda pid: os.kill(pid, signal.SIGSTOP), pids)
    home.reclaim()
    together(lambda pid: os.kill(pid, signal.SIGCONT), pids)


class UnderRunc(Attached):
    """Its program waits until `spillway attach` has the container."""

    def runc(self, *words):
        return ["runc", "--root", self.rig.scratch / "runc", *words]

    def control(self, *words):
        command = list(map(str, self.runc(*words)))
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def launch(self, memory, options, command):
        self.bundle = self.rig.scratch / self.name
        (self.bundle / "root").mkdir(parents=True)
        source = Path(__file__).parent / "programs/paged.c"
        shell("cc", "-O2", "-w", "-D_GNU_SOURCE", "-static", source, "-o", self.bundle / "root/paged")
        shutil.copy(shutil.which("busybox"), self.bundle / "root/sh")
        specification = {
            "ociVersion": "1.0.2",
            "root": {"path": "root"},
            "process": {
                "args": ["/sh", "-c", 'read go; exec "$@"', "-", "/paged", *map(str, command[1:])],
                "cwd": "/",
                "user": {"uid": 1000, "gid": 1000},
            },
            "mounts": [{"destination": "/proc", "type": "proc", "source": "proc"}],
            "linux": {
                "cgroupsPath": self.name,
                "resources": {"memory": {"limit": memory}},
                "namespaces": [{"type": kind} for kind in ("pid", "ipc", "mount")],
            },
        }
        (self.bundle / "config.json").write_text(json.dumps(specification))
        with open(self.output, "a") as output:
            start = self.runc("run", "--bundle", self.bundle, self.name)
            self.job = self.rig.spawn(self.name, *start, stdin=PIPE, stdout=output)
        until(lambda: '"running"' in self.control("state", self.name).stdout, 30)
        self.attach(options)


@has_programs()
def runc_containers(rig):
    """A container is paged through `exec`, `pause`, `update`, a restart and a loss."""
    rig.trying("G16")
    rig.cluster([0, 1, 2, 3])
    box = UnderRunc(rig, "churn", promise="G16")
    try:
        rig.saw("G16", "pages_out of a container", box.figures().get("pages_out"), ">", 0)
        guest = rig.spawn(
            "exec", *box.runc("exec", box.name, "/paged", "heap", 64, 1, 1, 2000), stdout=PIPE
        )
        guest.stdout.readline()
        for words in ["pause"], ["resume"], ["update", "--memory", 64 * M]:
            rig.log("fault", kind=words[0])
            answer = box.control(*words, box.name)
            rig.saw("G16", f"the failure of `runc {words[0]}`", answer.stderr, "==", "")
            sleep(1)
        rig.log("limit", name=box.name, bytes=64 * M)
        restart_own_agent(rig, 1)
        if rig.whole():
            rig.holders(box)[0].restart(empty_disk=True)
        rig.settle()
        guest.terminate()
        guest.communicate(timeout=90)
        rig.saw("G16", "the status of a process from `runc exec`", guest.returncode, "==", 0)
        box.finish()
    finally:
        box.control("delete", "--force", box.name)


ALL = [
    *in_parts(rare_calls),
    *in_parts(rare_calls_amid_faults),
    signals,
    stopped_jobs_loan,
    runc_containers,
]

"""Many volumes under checked, skewed traffic, in a few processes."""

import contextlib
import json
import math
import signal
import subprocess
import tempfile

from .process import fate, start_pausable
from .program import BENCH_TOOL


def quantile(samples, fraction):
    return sorted(samples)[max(math.ceil(fraction * len(samples)) - 1, 0)]


class Load:
    """One volume of `size` on each of `hosts` (which may repeat), for a `with` block.

    `rate` is single-page operations a second, over all volumes; four in five are reads. Each method
    that gives an order returns the processes' answers added together: latencies since the last
    order, and the volumes' current figures. Paused processes are left out.
    """

    def __init__(self, hosts, size, processes=4, rate=1000, protection=None):
        self.wrong_pages = 0
        self.lost_pages = 0
        self.processes = []
        self._paused = []
        self._log = tempfile.NamedTemporaryFile("a+")
        options = [f"--size={size}", f"--rate={rate // processes}",
                   *([f"--protection={protection}"] if protection else [])]
        self._commands = [[BENCH_TOOL, "load", *options, "--",
                           *(host.socket for host in hosts[i::processes])] for i in range(processes)]

    def __enter__(self):
        self.processes = [start_pausable(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                         stderr=self._log, text=True) for command in self._commands]
        try:
            self._gather(self.processes)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.communicate()
        self._log.close()

    def fill(self):
        return self._order("fill")

    def verify(self):
        return self._order("verify")

    def report(self):
        return self._order("report")

    def pause(self, process):
        process.send_signal(signal.SIGSTOP)
        self._paused.append(process)

    def resume(self):
        while self._paused:
            self._paused.pop().send_signal(signal.SIGCONT)

    def log(self):
        self._log.seek(0)
        return self._log.read()

    def _order(self, word):
        awake = [process for process in self.processes if process not in self._paused]
        for process in awake:
            with contextlib.suppress(BrokenPipeError):  # Its silence will be explained below.
                print(word, file=process.stdin, flush=True)
        return self._gather(awake)

    def _gather(self, processes):
        total = {}
        for process in processes:
            line = process.stdout.readline()
            if not line:
                raise RuntimeError(f"a load process {fate(process)}: {self.log()[-5000:]}")
            for key, value in json.loads(line).items():
                total[key] = total[key] + value if key in total else value
        self.wrong_pages += total.get("wrong_pages", 0)
        self.lost_pages += total.get("lost_pages", 0)
        return total

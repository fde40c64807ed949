"""`make demo`: a real program runs 20% over its memory limit, and survives a donor's death."""

import os
import random
import signal
import subprocess
import sys
import time

from harness import GIB, KIB, MIB, Cluster, machine_swap
from harness.container import Container

from .catalog import WORKLOADS

PROGRAM = "matmul"
DESCRIPTION = "a NumPy job that scans one large matrix again and again"
PERCENT = 70
OVERRUN = 1.2
HOSTS = 5
BAR_WIDTH = 30
REFRESH_SECONDS = 0.2 if sys.stdout.isatty() else 1


def show_progress(seconds, label, size, full_size, note=""):
    bar = "#" * min(BAR_WIDTH, round(BAR_WIDTH * size / full_size))
    line = f"   {seconds:5.1f} s  {label} [{bar:<{BAR_WIDTH}}] {size // MIB:4} MiB  {note}"
    print(line, end="\x1b[K\r" if sys.stdout.isatty() else "\n", flush=True)


def say(text):
    print(("\x1b[K" if sys.stdout.isatty() else "") + text, flush=True)


def run_with_enough_memory(command):
    """Returns the output, the seconds and the peak bytes."""
    start = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as job:
        output = job.stdout.read()
        _, status, usage = os.wait4(job.pid, 0)
    if status != 0:
        sys.exit(f"{PROGRAM} failed even with enough memory")
    return output, time.monotonic() - start, usage.ru_maxrss * KIB


def watch_and_kill_a_donor(cluster, container, peak, halfway_seconds):
    """Shows progress until the job ends. Returns the host that was killed, if it came to that."""
    start = time.monotonic()
    victim = None
    while container.running:
        seconds = time.monotonic() - start
        remote = cluster[0].borrowed()
        donors = "  ".join(f"{host}: {host.lent_bytes() // MIB if host.serving else 'dead'}"
                           for host in cluster.hosts[1:])
        show_progress(seconds, "on other hosts", remote, peak, donors)
        if not victim and remote > 0 and seconds > halfway_seconds:
            victim = cluster.fullest_donor()
            say(f"   kill -9 of {victim}, which held {victim.lent_bytes() // MIB} MiB for the job")
            victim.kill()
        time.sleep(REFRESH_SECONDS)
    return victim


def main():
    if os.geteuid() != 0:
        sys.exit("The demo sets a cgroup limit and turns swap on, so it needs root.")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    command = WORKLOADS[PROGRAM].command(random.randrange(1, 10**6), PERCENT)

    say(f"1. Running {DESCRIPTION}, with enough memory.")
    run_with_enough_memory(WORKLOADS[PROGRAM].command(1, 1))  # Reads its libraries from disk.
    expected, base_seconds, peak = run_with_enough_memory(command)
    limit_mib = int(peak / OVERRUN) // MIB
    say(f"   {base_seconds:.1f} s, with a peak of {peak // MIB} MiB.")

    say(f"2. Starting {HOSTS} hosts on this machine, 10 µs apart. The machine swaps to them until the end.")
    # Such a machine would otherwise only lend. Its other programs keep the use of swap.
    engine = "swap" if machine_swap.areas() else None
    with machine_swap.reserved(), Cluster(hosts=HOSTS, lend="1G", delay_us=10, engine=engine) as cluster:
        cluster[0].command("run", "--memory", GIB, "--", "true")  # The first container turns swap on.
        say(f"3. spillway run --memory {limit_mib}M -- {PROGRAM}")
        with Container(cluster[0], f"{limit_mib}M", command) as container:
            victim = watch_and_kill_a_donor(cluster, container, peak, base_seconds / 2)
            outcome = container.finish()
    if outcome.status != 0:
        sys.exit(f"The job ended with status {outcome.status}:\n{outcome.log}")

    report, matches = outcome.report, outcome.output == expected
    say(f"\n   output with enough memory   {expected.strip()}")
    say(f"   output under the limit      {outcome.output.strip()}  "
        f"({'the same' if matches else 'DIFFERENT'})")
    say(f"   slowdown                    {report['wall_seconds'] / base_seconds:.2f}x, "
        + (f"with {victim} killed midway" if victim else "but it ended before a donor was killed"))
    say(f"   paged out, in               {report['paged_out_bytes'] // MIB} MiB, "
        f"{report['paged_in_bytes'] // MIB} MiB")
    return 0 if matches and victim else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except machine_swap.SwapUnavailable as reason:
        sys.exit(f"The demo cannot turn swap on: {reason}.")
    except KeyboardInterrupt:
        sys.exit("\nInterrupted; the job and the cluster are stopped.")

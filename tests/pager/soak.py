"""Runs the self-checking programs at random for as long as asked, while things are killed and paused.

    PYTHONPATH=tests /usr/bin/python3 tests/pager/soak.py --minutes 60 --lanes 4 --keep /var/tmp/soak

A run fails if its program does, if it hangs, if a page is lost, or if the pager logs an error or a
kill. The log of each failure is kept, with the command and the harms done to it.
"""

import argparse
import collections
import contextlib
import ctypes
import itertools
import os
import random
import re
import signal
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness import MIB, Cluster
from harness.container import Container
from harness.puppet import PROGRAMS, hazard_names
from test_stress import TOOLS, WITHOUT_LOCKING

HUNG_AFTER_SECONDS = 180
COMPLAINT = re.compile(r"spillway (error|critical)|FAILED")
# `run` passes that signal on to its command. These then meet bugs 59 and 77: see test_stops.py.
DISTURBED_BY_SIGCONT = ("a_peek_waits_for_all_that_it_asks_despite_stops",
                        "a_stopped_peek_outlasts_an_ignored_signal_and_a_low_water_mark",
                        "a_write_is_whole_though_its_reader_waits_for_a_page_at_a_stop",
                        "a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops")
# These count on the clock, or on the signals that they get, so stopping them is no fair test.
DISTURBED_BY_STOPS = ("waits_are_not_interrupted", "blocking_writes_are_whole", "timed_waits_end",
                      "signals_reach_only_the_program", "no_strange_children", "futex_on_cold_pages",
                      "ignored_signals_do_not_shorten_writes", "calls_stopped_twice_over_are_whole",
                      "cold_shared_pages_carry_futexes_and_robust_mutexes",
                      # SIGSTOP cuts their calls short without a pager too.
                      "a_reset_follows_a_short_transfer_despite_stops",
                      "a_zero_copy_send_takes_one_notification_despite_stops",
                      "receives_wait_for_all_that_they_ask_despite_stops",
                      "recvmmsg_fills_each_record_of_a_stream_despite_stops",
                      "a_low_water_mark_is_reached_in_two_parts_despite_stops",
                      *DISTURBED_BY_SIGCONT,
                      "writers_that_share_a_pipe_write_all_despite_stops",
                      "a_request_waits_in_a_rings_worker_despite_stops",
                      "stops_go_on_while_a_pipe_is_locked",
                      "splice_and_sendmmsg_are_whole_despite_stops",
                      "timeouts_of_sockets_and_terminals_expire_despite_stops")


def pick_command(limit_mib, only):
    kind = "hazard" if only else random.choices(["model", "hazard", "tool"], [3, 12, 1])[0]
    linkage = random.choice(["", "", "_static"])
    if kind == "model":
        threads = random.choice([1, 2, 4, 4, 8])
        return kind, [PROGRAMS / f"model{linkage}", random.randrange(10**9), 3 * limit_mib, threads,
                      6000 // threads]
    if kind == "hazard":
        names = [name for name in hazard_names() if only in name]
        return kind, [PROGRAMS / f"hazards{linkage}", random.choice(names), limit_mib]
    return kind, f"{WITHOUT_LOCKING} {random.choice(list(TOOLS.values()))}".split()


def pause_briefly(pids):
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for pid in pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        time.sleep(random.choice([0.001, 0.01, 0.1]))


def pause_the_pager(_, container):
    pause_briefly(lambda: [container.pager.pid])


def pause_the_pager_alone(_, container):
    """It keeps a queued SIGCONT to itself."""
    container.pager.send_signal(signal.SIGSTOP)
    time.sleep(random.choice([0.001, 0.01, 0.1]))
    if container.running:
        ctypes.CDLL(None).sigqueue(container.pager.pid, signal.SIGCONT, None)


def pause_the_program(_, container):
    pause_briefly(container.members)


def pause_a_donor(cluster, _):
    donor = random.choice(cluster.hosts[1:])
    pause_briefly(lambda: [donor.pid])


def kill_a_donor(cluster, _):
    random.choice(cluster.hosts[1:]).restart()


def pick_harms(command):
    """An endless supply. Only one donor is killed, which two copies must survive."""
    repeated = [pause_a_donor,
                pause_the_pager_alone if command[1] in DISTURBED_BY_SIGCONT else pause_the_pager]
    if command[1] not in DISTURBED_BY_STOPS:
        repeated.append(pause_the_program)
    repeated = random.sample(repeated, random.randint(0, 2))
    kill_at = random.randrange(12)
    for turn in range(sys.maxsize):
        yield kill_a_donor if turn == kill_at else random.choice(repeated or [None])


def run_once(cluster, limit_mib, command):
    """Returns how many harms it met, and what went wrong, if anything did."""
    done = collections.Counter()
    with Container(cluster[0], limit_mib * MIB, command) as container:
        deadline = time.monotonic() + HUNG_AFTER_SECONDS
        for harm in pick_harms(command):
            time.sleep(random.uniform(0, 0.15))
            if not container.running:
                break
            if time.monotonic() > deadline:
                return done, f"hung\n{container.describe()}{container.log()}"
            if harm:
                harm(cluster, container)
                done[harm.__name__] += 1
        outcome = container.finish()
    if outcome.status != 0 or COMPLAINT.search(outcome.log) or outcome.report["lost_pages"] != 0:
        return done, f"status {outcome.status}\n{outcome.report}\n{outcome.log}"
    done["pages in"] = outcome.report["paged_in_bytes"] // 4096
    return done, None


def run_lane(until, keep, only, seed):
    totals = collections.Counter()
    with Cluster(hosts=5, lend="1G", slab="4M") as cluster:
        for number in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
            random.seed(f"{seed}/{number}")
            limit_mib = random.choice([48, 64])
            kind, command = pick_command(limit_mib, only)
            harms, trouble = run_once(cluster, limit_mib, command)
            totals += harms + collections.Counter({f"{kind} runs": 1, "failures": bool(trouble)})
            if trouble:
                heading = f"{limit_mib}M: {' '.join(map(str, command))} {dict(harms)}"
                (keep / f"{time.time_ns()}.log").write_text(f"{heading}\n{trouble}")
                print(heading, trouble[-3000:], flush=True)
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--lanes", type=int, default=2, help="runs at once, each on its own cluster")
    parser.add_argument("--keep", type=Path, required=True, help="a folder for the failures' logs")
    parser.add_argument("--only", default="", help="run only the hazards with this in their names")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9),
                        help="repeats the commands and their harms, though not the timing")
    options = parser.parse_args()
    print(f"--seed {options.seed}", flush=True)
    options.keep.mkdir(parents=True, exist_ok=True)
    until = time.time() + 60 * options.minutes
    with ProcessPoolExecutor(options.lanes) as pool:
        lanes = [pool.submit(run_lane, until, options.keep, options.only, options.seed + lane)
                 for lane in range(options.lanes)]
    totals = sum((lane.result() for lane in lanes), collections.Counter())
    print(dict(sorted(totals.items())))
    return 1 if totals["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())

"""Runs the self-checking programs at random for as long as asked, while things are killed and paused.

    PYTHONPATH=tests /usr/bin/python3 -m soak --minutes 60 --lanes 4 --keep /var/tmp/soak

A run fails if its program does, if it hangs, if a page is lost, or if `run` logs an error or a kill.
The log of each failure is kept, with the command and the harms done to it.

A machine has one swap, so the lanes share a host, and a donor is killed only once the repair after
the last one has ended.
"""

import argparse
import collections
import contextlib
import itertools
import os
import random
import re
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import MIB, Cluster, donor_disk, machine_swap, wait_until
from harness.container import Container
from harness.memory_testers import TOOLS, WITHOUT_LOCKING
from harness.puppet import PROGRAMS, hazard_names

OFFER = "1G"
REPAIR_SECONDS = 30
HUNG_AFTER_SECONDS = 180
COMPLAINT = re.compile(r"spillway (error|critical)|FAILED")
# These count on the clock, or on the signals that they get, so stopping them is no fair test.
DISTURBED_BY_STOPS = ("waits_are_not_interrupted", "blocking_writes_are_whole", "timed_waits_end",
                      "signals_reach_only_the_program", "no_strange_children", "futex_on_cold_pages",
                      "ignored_signals_do_not_shorten_writes", "many_waiting_receives_are_whole",
                      "cold_shared_pages_carry_futexes_and_robust_mutexes",
                      # SIGSTOP cuts their calls short when nothing is paged too.
                      "a_reset_follows_a_short_transfer_while_pages_move",
                      "a_zero_copy_send_takes_one_notification_while_pages_move",
                      "receives_wait_for_all_that_they_ask_while_pages_move",
                      "recvmmsg_fills_each_record_of_a_stream_while_pages_move",
                      "a_low_water_mark_is_reached_in_two_parts_while_pages_move",
                      "a_peek_waits_for_all_that_it_asks_while_pages_move",
                      "a_peek_outlasts_an_ignored_signal_and_a_low_water_mark",
                      "a_write_is_whole_though_its_reader_waits_for_a_page",
                      "a_waiting_write_goes_to_no_other_pipe_or_socket_while_pages_move",
                      "writers_that_share_a_pipe_write_all_while_pages_move",
                      "a_request_waits_in_a_rings_worker_while_pages_move",
                      "paging_goes_on_while_a_pipe_is_locked",
                      "splice_and_sendmmsg_are_whole_while_pages_move",
                      "timeouts_of_sockets_and_terminals_expire_while_pages_move")


class Hosts:
    """A host for containers, and its donors."""

    def __init__(self, cleanup):
        cleanup.enter_context(machine_swap.reserved())
        cluster = cleanup.enter_context(Cluster(hosts=5, lend=OFFER, slab="4M", engine="swap"))
        cleanup.callback(machine_swap.turn_off)
        self.home, *self.donors = cluster.hosts
        self.harming_a_donor = threading.Lock()

    def is_whole(self):
        return all(area["responsive"] and not area["degraded_bytes"]
                   for area in self.home.status()["borrowers"])

    def has_lost_pages(self):
        return self.home.borrowed("lost_bytes") + self.home.status()["totals"]["pages_lost"] != 0


def pick_command(draws, limit_mib, only):
    kind = "hazard" if only else draws.choices(["model", "hazard", "tool"], [3, 12, 1])[0]
    linkage = draws.choice(["", "", "_static"])
    if kind == "model":
        threads = draws.choice([1, 2, 4, 4, 8])
        return kind, [PROGRAMS / f"model{linkage}", draws.randrange(10**9), 3 * limit_mib, threads,
                      6000 // threads]
    if kind == "hazard":
        names = [name for name in hazard_names() if only in name]
        return kind, [PROGRAMS / f"hazards{linkage}", draws.choice(names), limit_mib]
    return kind, f"{WITHOUT_LOCKING} {draws.choice(list(TOOLS.values()))}".split()


class Harms:
    """What is done to one container, and to those that it depends on."""

    def __init__(self, draws, hosts, container, own_machine):
        self._draws = draws
        self._hosts = hosts
        self._container = container
        self._may_pause_server = own_machine

    def pick(self, command):
        """An endless supply. Only one donor is killed, which two copies must survive."""
        repeated = [self.pause_a_donor, self.pause_run]
        if command[1] not in DISTURBED_BY_STOPS:
            repeated.append(self.pause_the_program)
        if self._may_pause_server:
            repeated.append(self.pause_the_swap_server)
        repeated = self._draws.sample(repeated, self._draws.randint(0, 2))
        kill_at = self._draws.randrange(12)
        rare = {self._draws.randrange(48): self.restart_all_donors, kill_at: self.kill_a_donor}
        for turn in itertools.count():
            yield rare.get(turn) or self._draws.choice(repeated or [None])

    def pause_run(self):
        self._pause_briefly(lambda: [self._container.process.pid])

    def pause_the_program(self):
        self._pause_briefly(self._container.members)

    def pause_the_swap_server(self):
        self._pause_briefly(lambda: [machine_swap.server_pid()])

    def pause_a_donor(self):
        donor = self._draws.choice(self._hosts.donors)
        with self._hosts.harming_a_donor:
            self._pause_briefly(lambda: [donor.pid])

    def kill_a_donor(self):
        with self._hosts.harming_a_donor:
            wait_until(self._hosts.is_whole, "protection is whole", REPAIR_SECONDS)
            self._draws.choice(self._hosts.donors).restart()

    def restart_all_donors(self):
        """Beside their memory, on any disk. Then they reclaim, so that their disks are read."""
        donors = self._hosts.donors
        with self._hosts.harming_a_donor:
            wait_until(self._hosts.is_whole, "protection is whole", REPAIR_SECONDS)
            backups = [donor_disk.back_up(donor) for donor in donors]
            self._linger()
            disk = self._draws.choice(donor_disk.DISKS)
            for donor, backup in zip(donors, backups):
                donor_disk.restart_on(donor, disk, backup)
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda donor: donor.command("reclaim", "1T", check=False), donors))
            for donor in donors:
                wait_until(lambda: donor.lent_bytes() == 0, "it has parked all", REPAIR_SECONDS)
                donor.lend(OFFER)

    def _pause_briefly(self, pids):
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            self._linger()

    def _linger(self):
        time.sleep(self._draws.choice([0.001, 0.01, 0.1]))


def run_once(draws, hosts, limit_mib, command, own_machine):
    """Returns how many harms it met, and what went wrong, if anything did."""
    done = collections.Counter()
    with Container(hosts.home, limit_mib * MIB, command) as container:
        deadline = time.monotonic() + HUNG_AFTER_SECONDS
        for harm in Harms(draws, hosts, container, own_machine).pick(command):
            time.sleep(draws.uniform(0, 0.15))
            if not container.running:
                break
            if time.monotonic() > deadline:
                return done, f"hung\n{container.describe()}{container.log()}"
            if harm:
                harm()
                done[harm.__name__] += 1
        outcome = container.finish()
    if outcome.status != 0 or COMPLAINT.search(outcome.log) or hosts.has_lost_pages():
        return done, f"status {outcome.status}\n{outcome.report}\n{outcome.log}"
    done["pages in"] = outcome.report["paged_in_bytes"] // 4096
    return done, None


def run_lane(hosts, until, seed, options):
    totals = collections.Counter()
    for number in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
        draws = random.Random(f"{seed}/{number}")
        limit_mib = draws.choice([48, 64])
        kind, command = pick_command(draws, limit_mib, options.only)
        harms, trouble = run_once(draws, hosts, limit_mib, command, options.own_machine)
        totals += harms + collections.Counter({f"{kind} runs": 1, "failures": bool(trouble)})
        if trouble:
            heading = f"{limit_mib}M: {' '.join(map(str, command))} {dict(harms)}"
            (options.keep / f"{time.time_ns()}.log").write_text(f"{heading}\n{trouble}")
            print(heading, trouble[-3000:], flush=True)
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--lanes", type=int, default=2, help="runs at once")
    parser.add_argument("--own-machine", action="store_true",
                        help="nothing else here matters, so the swap server may be paused too")
    parser.add_argument("--keep", type=Path, required=True, help="a folder for the failures' logs")
    parser.add_argument("--only", default="", help="run only the hazards with this in their names")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9),
                        help="repeats the commands and their harms, though not the timing")
    options = parser.parse_args()
    print(f"--seed {options.seed}", flush=True)
    options.keep.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as cleanup:
        hosts = Hosts(cleanup)
        until = time.time() + 60 * options.minutes
        pool = cleanup.enter_context(ThreadPoolExecutor(options.lanes))
        lanes = [pool.submit(run_lane, hosts, until, options.seed + lane, options)
                 for lane in range(options.lanes)]
    totals = sum((lane.result() for lane in lanes), collections.Counter())
    print(dict(sorted(totals.items())))
    return 1 if totals["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())

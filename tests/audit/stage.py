"""The cluster of a trial and its borrowers, with the means to harm and to watch them."""

import contextlib
import math
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, PAGE, Cluster, Device, donor_disk, machine_swap, process, throttle, wait_until

from .network import Network
from .record import Account, Outage, Reclaim, Recovery, Release

RACKS = 8
OFFER = "256M"
LOCAL_LOANS = "128M"
ALL_THAT_IS_LENT = "1T"  # To other hosts and in local loans.
SCANT_OFFER = "32M"  # All of them together hold less than the borrowers need.
DEVICE_SIZE = 48 * MIB
PROTECTIONS = ("2", "2", "3", "4+2")
AGENT_OVERHEAD = 8 * MIB  # Buffers and heap that an agent may keep when it lends nothing.
GIVE_UP_SECONDS = 31
TIME_TO_NOTICE = 1
COUNTERS = ("delayed_writes", "slabs_ousted", "late_reclaims", "dropped_bytes")


def at_once(action, hosts):
    with ThreadPoolExecutor(len(hosts) or 1) as pool:
        return list(pool.map(action, hosts))


def seconds_until(condition):
    """Infinite if it is still false after every promised deadline."""
    began = time.monotonic()
    while (waited := time.monotonic() - began) < GIVE_UP_SECONDS:
        if condition():
            return waited
        time.sleep(0.2)
    return math.inf


class Stage:
    """Two hosts a rack. One more lends nothing, so that its death harms no other volume."""

    def __init__(self, cleanup, record, slab, local_loans, own_machine):
        self.record = record
        self.own_machine = own_machine  # Any program of a machine can have pages in its swap.
        self.cluster = cleanup.enter_context(
            Cluster(hosts=2 * RACKS + 1, racks=RACKS, lend=OFFER, slab=slab, engine="swap"))
        self.secret_file = self.cluster.directory / "secret"
        *self.hosts, self.outsider = self.cluster.hosts
        self.outsider.configure(lend=0)
        self.local_lender = self.hosts[-1] if local_loans else None
        if local_loans:
            self.local_lender.configure(lend_locally=LOCAL_LOANS)
        self.paging_host = self.local_lender or self.hosts[len(PROTECTIONS)]  # A machine has one swap.
        self.network = Network(self.cluster.hosts)
        self._idle_bytes = {}
        at_once(self.start, self.cluster.hosts)
        self.devices = [cleanup.enter_context(self.device(host, protection))
                        for host, protection in zip(self.hosts, PROTECTIONS)]
        self.loops = []

    def device(self, host, protection):
        return Device(host, DEVICE_SIZE, protection, self.network.wrapper(host))

    def rack(self, host):
        return [other for other in self.hosts if other.rack == host.rack]

    def borrowing_hosts(self):
        return list(dict.fromkeys(borrower.host for borrower in self.devices + self.loops))

    def note(self, fault, hosts):
        self.record.faults.append((time.monotonic(), f"{fault} {hosts}"))

    def start(self, host):
        host.restart(self.network.wrapper(host))
        self._idle_bytes[host] = process.resident_bytes(host.pid)

    def kill(self, hosts):
        """Kills the agents; their hosts' borrowers run on. Returns what restarts them, empty."""
        self.note("kill", hosts)
        began = time.monotonic()
        at_once(lambda host: host.kill(), hosts)

        def restart(host):
            self.start(host)
            self.record.outages.append(Outage(host.name, began, time.monotonic()))

        return lambda: at_once(restart, hosts)

    def restart_beside_memory(self, disks, linger):
        """Takes one of donor_disk.DISKS for each host. Returns once they have saved all again."""
        hosts = list(disks)
        backups = dict(zip(hosts, at_once(donor_disk.back_up, hosts)))
        linger()
        self.note("restart on", disks)
        began = time.monotonic()

        def restart(host):
            donor_disk.restart_on(host, disks[host], backups[host], self.network.wrapper(host))
            self.record.outages.append(Outage(host.name, began, time.monotonic()))

        at_once(restart, hosts)
        self._await_release("saving after a restart", lambda: all(map(donor_disk.has_saved_all, hosts)))

    def pause(self, hosts):
        """Stops the agents and their hosts' borrowers. Returns what resumes them."""
        self.note("pause", hosts)
        pids = [host.pid for host in hosts]
        pids += [device.process.pid for device in self.devices if device.host in hosts]
        pids += [-loop.container.process.pid for loop in self.loops
                 if loop.host in hosts and loop.running]  # The whole process group.
        if self.own_machine and any(loop.host in hosts for loop in self.loops):
            pids.append(machine_swap.server_pid())

        def send(number):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

        send(signal.SIGSTOP)
        wait_until(lambda: not any(host.serving for host in hosts), "all are paused", interval=0.01)
        return lambda: send(signal.SIGCONT)

    def cut(self, hosts, **directions):
        self.note(f"cut off {directions or 'both ways'}", hosts)
        return self.network.cut(hosts, **directions)

    def slow_disks(self, hosts, rate):
        """Throttles the agents' disks to `rate` bytes a second. Returns what mends them."""
        self.note(f"slow the disks to {rate} B/s", hosts)
        throttles = contextlib.ExitStack()
        if throttle.can_throttle(self.cluster.directory):
            for host in hosts:
                throttles.enter_context(throttle.throttled([host.pid], host.directory, rate))
        else:
            print(f"SLOW DISKS ARE UNTESTED: that needs {throttle.NEEDS}")
        return throttles.close

    def reclaim(self, hosts):
        """Those that can, take back all they lend. Returns what makes them offer it again."""
        hosts = [host for host in hosts if host.serving]
        self.note("reclaim", hosts)
        self.record.reclaims += at_once(self._reclaim, hosts)
        return lambda: at_once(lambda host: host.lend(OFFER), hosts)

    def squeeze(self, hosts):
        """Shrinks their offers. Returns what restores them."""
        self.note("squeeze", hosts)
        at_once(lambda host: host.lend(SCANT_OFFER), hosts)
        return lambda: at_once(lambda host: host.lend(OFFER), hosts)

    def drain(self, hosts):
        """Returns whether all live borrowers left in time. The dead stay for their grace."""
        def is_left(host):
            return not any(self.held_for(device, host) for device in self.devices) and not any(
                tenant["connected"] and tenant["lent_bytes"] + tenant["parked_bytes"]
                for tenant in host.status()["tenants"])

        self.note("drain", hosts)
        at_once(lambda host: host.command("drain", "--timeout=1", check=False), hosts)
        return self._await_release("a drain", lambda: all(map(is_left, hosts)))

    def set_secrets(self, secrets):
        self.note(f"reload {len(secrets)} secrets", "")
        self.secret_file.write_text("\n".join(secrets))
        at_once(lambda host: host.command("reload"), self.cluster.serving())

    def held_for(self, device, host):
        """The memory that `host` says it lends to `device`."""
        return sum(tenant["lent_bytes"] for tenant in host.status()["tenants"]
                   if tenant["name"].endswith(f"device-{device.process.pid}"))

    def await_recovery(self, episode):
        volumes = []

        def is_whole():
            statuses = at_once(lambda host: host.status()["borrowers"], self.borrowing_hosts())
            volumes[:] = [volume for status in statuses for volume in status]
            return all(statuses[:len(self.devices)]) and all(
                volume["responsive"] and volume["degraded_bytes"] <= volume["lost_bytes"]
                for volume in volumes)

        began = time.monotonic()
        time.sleep(TIME_TO_NOTICE)
        seconds = TIME_TO_NOTICE + seconds_until(is_whole)
        self._note_counters()
        lost = sum(volume["lost_bytes"] for volume in volumes)
        self.record.recoveries.append(Recovery(episode, began, seconds, lost))

    def note_account(self, device, unreadable):
        """Its status has as long as a repair to come to that figure."""
        seconds_until(lambda: device.status()["lost_bytes"] == unreadable)
        self.record.accounts.append(
            Account(str(device), time.monotonic(), unreadable, device.status()["lost_bytes"]))

    def await_release_of(self, device, cause):
        def is_held(host):
            try:
                return host.serving and self.held_for(device, host) > 0
            except (RuntimeError, subprocess.TimeoutExpired):
                return False  # It was struck while it was being asked.

        self._await_release(cause, lambda: not any(map(is_held, self.hosts)))

    def await_release_of_all(self, cause):
        """A machine that reclaims idle memory, as by DAMON, puts other programs' pages into any swap.

        Donors are right to keep those. So once nothing else is left, they are brought home.
        """
        def is_released():
            if self.loops and self._swap_has_only_strangers():
                print(f"The swap has only other programs' pages: {machine_swap.areas()}")
                machine_swap.turn_off()
            return all(self._kept_bytes(host) <= AGENT_OVERHEAD and host.lent_bytes() == 0
                       for host in self.hosts)

        self._await_release(cause, is_released)

    def _swap_has_only_strangers(self):
        """What the kernel has written since the last of our programs paged is somebody else's."""
        stored = self.paging_host.borrowed("stored_bytes")
        ours = max(loop.swap_writes_by_last_paging for loop in self.loops)
        return 0 < stored <= PAGE * (machine_swap.pages_written() - ours)

    def _await_release(self, cause, condition):
        release = Release(cause, time.monotonic(), seconds_until(condition))
        self.record.releases.append(release)
        return release.seconds < math.inf

    def _note_counters(self):
        for host, status in zip(self.hosts, at_once(lambda host: host.status(), self.hosts)):
            self.record.counters[host.pid] = {name: status[name] for name in COUNTERS}

    def _kept_bytes(self, host):
        return process.resident_bytes(host.pid) - self._idle_bytes[host]

    def _reclaim(self, host):
        size = ALL_THAT_IS_LENT if host is self.local_lender else OFFER
        began = time.monotonic()
        done = host.command("reclaim", size, check=False).returncode == 0
        seconds = time.monotonic() - began if done else math.inf
        return Reclaim(host.name, began, seconds, self._kept_bytes(host))

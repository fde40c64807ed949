"""Ways to strike a cluster. Each returns with its faults in force, and `undo` ends them.

Within the fault model, an episode destroys the memory of one rack at most, and never after a
reclaim, which may rightly have left a page with one copy. Anything may be paused or cut off, and
anybody may reclaim, but to do so on a disk that has just turned slow counts as destroying memory.
Protection is whole again before the next episode.
"""

import os
import time

from harness import MIB
from harness.donor_disk import DISKS, OLD_DISKS
from harness.throttle import HUNG

from .stage import at_once

PAST_RECONNECTING = 5  # Seconds after which a volume has given up on a silent connection.
PAST_THE_LEASE = 18
PAST_MAKING_WAY = 12  # Seconds after which a slab beyond its volume's share has been parked.


class Striker:
    def __init__(self, stage, random, undo):
        self.stage = stage
        self.random = random
        self.undo = undo

    def inflict(self, fault, hosts, **options):
        self.undo.callback(fault(hosts, **options))

    def linger(self, least=0, most=PAST_RECONNECTING):
        time.sleep(self.random.uniform(least, most))

    def some_hosts(self):
        return self.random.sample(self.stage.hosts, self.random.choice((1, 2, 4, 8)))

    def busiest_rack(self, device=None):
        """The rack of the donor that holds the most for one device."""
        device = device or self.random.choice(self.stage.devices)
        hosts = [host for host in self.stage.hosts if host.serving]
        held = at_once(lambda host: self.stage.held_for(device, host), hosts)
        return self.stage.rack(hosts[held.index(max(held))])

    def busiest_rack_and(self, others):
        hosts = self.busiest_rack() + self.random.sample(self.stage.hosts, others)
        return list(dict.fromkeys(hosts))

    def cut_power(self, hosts):
        self.inflict(self.stage.cut, hosts)
        self.inflict(self.stage.kill, hosts)

    def restart_all_on(self, choices):
        """A host that borrows keeps its directory, which also has its own volumes."""
        stage = self.stage
        in_place = [disk for disk in choices if disk != "moved"]
        disks = {host: self.random.choice(in_place if host in stage.borrowing_hosts() else choices)
                 for host in stage.hosts}
        stage.restart_beside_memory(disks, lambda: self.linger(1, 2))

    def spoil_disks(self, hosts):
        self.inflict(self.stage.slow_disks, hosts, rate=self.random.choice((HUNG, MIB)))


def kill_rack(striker):
    striker.inflict(striker.stage.kill, striker.busiest_rack())
    striker.linger()


def restart_rack_at_once(striker):
    striker.inflict(striker.stage.kill, striker.busiest_rack())


def restart_all_and_reclaim(striker):
    """Their memory has every page, so no disk that they come back with may cost one."""
    striker.restart_all_on(DISKS)
    reclaim_from_the_silent(striker)


def restart_all_on_old_disks_and_reclaim(striker):
    striker.restart_all_on(OLD_DISKS)
    reclaim_from_the_silent(striker)


def pause_hosts(striker):
    striker.inflict(striker.stage.pause, striker.busiest_rack_and(4))
    striker.linger(0.05)


def cut_off_one_way(striker):
    direction = striker.random.choice(("sending", "receiving"))
    striker.inflict(striker.stage.cut, striker.some_hosts(), **{direction: False})
    striker.linger(0.05)


def flap(striker):
    """Short silences, so that late answers and late writes race with what replaced them."""
    for _ in range(12):
        fault = striker.random.choice((striker.stage.pause, striker.stage.cut))
        end = fault(striker.some_hosts())
        striker.linger(0.01, 0.3)
        end()


def all_reclaim(striker):
    """Which also leaves no remote room at all."""
    striker.inflict(striker.stage.reclaim, striker.stage.hosts)
    striker.linger(1, 3)


def reclaim_from_the_silent(striker):
    fault = striker.random.choice((striker.stage.pause, striker.stage.cut))
    striker.inflict(fault, striker.stage.borrowing_hosts())
    striker.inflict(striker.stage.reclaim, striker.stage.hosts)
    striker.linger()


def reclaim_after_power_cut(striker):
    """The other holders reclaim before anybody can know that theirs are last copies."""
    striker.cut_power(striker.busiest_rack())
    striker.inflict(striker.stage.reclaim, striker.stage.hosts)
    striker.linger(PAST_RECONNECTING)


def kill_the_only_rack_in_reach(striker):
    """A write that was acknowledged by that rack alone is then gone."""
    device = striker.random.choice(striker.stage.devices[:2])
    rack = striker.busiest_rack(device)
    striker.inflict(striker.stage.cut, [device.host, *rack])
    striker.linger(0.2, 0.5)
    striker.inflict(striker.stage.kill, rack)
    striker.linger(PAST_RECONNECTING)


def outlast_the_lease(striker):
    """Borrowers come back to slabs that were parked, and a rack has died meanwhile."""
    rack = striker.busiest_rack()
    fault = striker.random.choice((striker.stage.pause, striker.stage.cut))
    striker.inflict(fault, [host for host in striker.stage.borrowing_hosts() if host not in rack])
    time.sleep(PAST_THE_LEASE)
    striker.inflict(striker.stage.kill, rack)


def pile_up(striker):
    """Silences overlap a rack's death, and reclaims follow it, all at random."""
    stage, rack = striker.stage, striker.busiest_rack()

    def strike_some(faults):
        for _ in range(striker.random.randrange(4)):
            fault = striker.random.choice(faults)
            hosts = [host for host in striker.some_hosts() if host not in rack]
            if hosts:
                striker.inflict(fault, hosts)
            striker.linger(0, striker.random.choice((0.05, 1.5)))

    strike_some((stage.pause, stage.cut))
    striker.inflict(stage.kill, rack)
    strike_some((stage.pause, stage.cut, stage.reclaim, stage.reclaim))


def reclaims_in_a_row(striker):
    """Each strikes while the repair after the last is under way, and some hosts are cut off."""
    for _ in range(8):
        heal = striker.stage.cut(striker.some_hosts()[:2])
        striker.stage.reclaim(striker.busiest_rack_and(4))()
        heal()


def drain_and_kill_two_racks(striker):
    """Only the second counts as a loss, if a drain never lowers protection."""
    rack = striker.busiest_rack()
    if striker.stage.drain(rack):
        striker.inflict(striker.stage.kill, list(dict.fromkeys(rack + striker.busiest_rack())))
        striker.linger(0, 2)


def rotate_the_secret(striker):
    """A rack dies before one of the passes, so that its borrowers miss the rest."""
    stage = striker.stage
    old, new = stage.secret_file.read_text().strip(), os.urandom(32).hex()
    passes = [(old, new), (new, old), (new,)]
    fatal = striker.random.choice(passes)
    for secrets in passes:
        if secrets == fatal:
            striker.inflict(stage.kill, striker.busiest_rack())
        stage.set_secrets(secrets)
        striker.linger(0, 2)


def squeeze_the_pool(striker):
    """Full donors oust whoever has more than a fair share, and some cannot answer."""
    striker.inflict(striker.stage.squeeze, striker.stage.hosts)
    striker.linger(1, 2)
    striker.inflict(striker.stage.pause, striker.random.sample(striker.stage.borrowing_hosts(), 2))
    time.sleep(PAST_MAKING_WAY)


def reclaim_on_bad_disks(striker):
    """It leaves slabs that lack their latest writes. Then the rest reclaim what makes up for that."""
    stage, rack = striker.stage, striker.busiest_rack()
    striker.spoil_disks(rack)
    striker.linger(0, 2)
    resume = stage.pause([host for host in striker.stage.borrowing_hosts() if host not in rack])
    striker.inflict(stage.reclaim, rack)
    resume()
    striker.inflict(stage.reclaim, [host for host in stage.hosts if host not in rack])
    striker.linger(1, 3)


def kill_rack_beside_bad_disks(striker):
    """The repair has to go to donors that can save little or nothing."""
    rack = striker.busiest_rack()
    striker.spoil_disks([host for host in striker.some_hosts() if host not in rack])
    striker.inflict(striker.stage.kill, rack)
    striker.linger(2)


def kill_many(striker):
    striker.inflict(striker.stage.kill, striker.busiest_rack_and(9))
    striker.linger(0, 2)


def kill_during_repair(striker):
    for _ in range(4):
        striker.stage.reclaim(striker.some_hosts())()
        striker.stage.kill(striker.busiest_rack())()


def all_reclaim_on_bad_disks(striker):
    """Every copy of the latest writes may go, and older ones then lie in their places."""
    striker.spoil_disks(striker.stage.hosts)
    striker.linger(0, 2)
    reclaim_from_the_silent(striker)


WITHIN_MODEL = (kill_rack, restart_rack_at_once, pause_hosts, cut_off_one_way, flap, all_reclaim,
                reclaim_from_the_silent, reclaim_after_power_cut, kill_the_only_rack_in_reach,
                outlast_the_lease, pile_up, reclaims_in_a_row, drain_and_kill_two_racks,
                rotate_the_secret, squeeze_the_pool, reclaim_on_bad_disks,
                kill_rack_beside_bad_disks, restart_all_and_reclaim,
                restart_all_on_old_disks_and_reclaim)
BEYOND_MODEL = (kill_many, kill_during_repair, all_reclaim_on_bad_disks)

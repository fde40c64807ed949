# Bug 955: after a short outage, pages kept going to local disk alone

Status: fixed. Found by: an independent check of the core.

**How it shows.** All donors are away for 2 s under writes, and later stall for 80 ms now and again. After 30 s, two fifths of the volume still have one copy, on local disk, against F8. With the same stalls and no outage, none has.

**Cause.** Only `Placer::carry_out` closes local stripes, when it has leased a better one. If the old stripes have room, it never runs. So each write that is 30 ms late is rerouted to the local stripe,
which is seldom empty at the end of a pass, and then rests for up to 6.4 s.

**Fix.** The mover closes them too, when a pass over one ends with room to spare in better stripes. A search that fails opens them again, as before.
To close them whenever a better stripe has a hole would have a volume in a full pool make new local stripes all the time.

**Cost.** A write whose donors all stall then waits for them, for up to a second, as it does with no outage.

**Tests.** `device/test_local_disk_after_an_outage`.

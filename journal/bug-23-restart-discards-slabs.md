# Bug 23: a restart discarded slabs that were wholly on disk

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** The files had no names, and nothing said whose slabs they held.

**Fix.** Slabs lie in [named files, each behind a header](../docs/disk-format.md). A donor that starts reports all that it finds
as torn. That is the state in which a volume counts on a slab for nothing, reads it only for want of a better copy, checks
each page against its seal, and stays degraded until all have moved. So the donor need not know whether its disk is old,
damaged or foreign. Since it [writes through](bug-21-acknowledged-before-saved.md), even killing every holder at once loses nothing,
and nor does a stop whose drain has run out of time. A volume and its agent now keep their releases for a donor that refuses
connections, for up to a week.

**Cost.** A new format on disk, which holds each volume's token. A restart reads one header for each place in the files. The pages
are still repaired after every restart. Nothing is synced, so a power cut may leave less. A donor that is killed just after a release
can bring that slab back, until its volume calls again or ends, or the room is needed. Slabs are tied to the `listen` address.

**Tests.** `device/test_donor_disks.py` (restarts with another slab size, rack or name; five kinds of bad disk), `Restart` in
`unit/write_through_test.cc`, and `test_all_donors_may_be_killed_and_restarted_again_and_again_under_load`. In the simulator
six disks of ten outlast their donor, and a power cut zeroes part of each slab.

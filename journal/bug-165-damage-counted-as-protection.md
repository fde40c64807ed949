# Bug 165: a damaged copy counted as protection until it was needed

Status: fixed. Found by: an outside review of b583d3d, among the limits that the documents admitted.

**How it showed.** A bit flipped in a donor's memory, or on a borrower's own disk, in a copy that nobody read. The volume showed nothing degraded for as long as
the page lived, and the loss of the other donor, months later, lost it. A restarted donor's slabs were not affected: they count for nothing, and are checked as they are moved.

**Fix.** [A scrubber](../docs/volume.md#scrubbing) reads every copy, and parity, slowly. Damage that it finds is repaired as any other is.

**Cost.** Up to 128 KiB/s from each member of a volume that has held pages for a minute, and more above 10 GiB. Its effect on a job's speed was not measured.

**What no scrubber can do.** Damage is unknown until its turn comes, which takes a minute for each 8 MiB and seldom over a day; see also [bug 201](bug-201-scrubbers-fill-a-slow-link.md). A donor's disk is not checked while the slab is in
its memory; once it is parked, it counts as degraded and is moved. In both cases it takes a second fault to lose the page.

**Tests.** `Scrubbing.*` in `tests/unit/unnoticed_damage_test.cc`, for each member of two copies and of a code. The five that flip a bit fail on 233727e.

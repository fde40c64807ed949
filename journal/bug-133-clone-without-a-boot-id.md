# Bug 133: a clone whose agent cannot read the boot id frees the original's slabs

Status: fixed. Found by: an independent tester, attacking the fix of bug 113.

**How it shows.** `/proc/sys/kernel/random/boot_id` is hidden from the agent, as systemd's `ProcSubset=pid` would hide it; the package's unit does not set that.
A host starts from a copy of a living host's `disk_directory`, under any name and address. It has the original's slabs deleted, and their pages are lost.
With a boot id nothing is lost. This was shown on one kernel, with a copied record whose process id was changed to one that is not in use.

**Cause.** An empty boot id passes for this boot's, and the first namespaces have the same numbers on every host. So the record counts as
in sight, its host is not compared, and the missing process is a known death.

**Fix.** Without a boot id no process is in sight, so only its life lock, or its own word, tells of a death.

**Cost.** None known.

**Test.** `test_a_clone_that_cannot_read_its_boot_id_frees_nothing` in `tests/operations/test_open_guesses.py`; it failed without the fix.

# Bug 2233: the open file of a program in a chroot was given up

Status: fixed. Found by: an independent check of the fix of [bug 1231](bug-1231-shutdown-took-a-pods-pages.md).

**How it showed.** `swap off --force-if-unused` gave up the pages of a tmpfs file that a living process had opened before its `chroot`.

**Cause.** An open file counted as a tmpfs's only if its device was listed as one among that process's mounts.

**Fix.** The list now only rules files out. Of every other, the kernel is asked.

**Cost.** That can wait for a network's file system that no list shows. [The look is bounded](bug-2234-look-for-users-of-swap-hung.md) when swap is turned off, but not when `attach` lets go.

**Test.** `only_force_takes_a_bystanders_pages` in `tests/swap/giving_up.sh`.

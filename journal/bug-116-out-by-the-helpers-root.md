# Bug 116: a paged service that later confined itself could get out through the helper's root

Status: fixed. Found by: an independent tester, attacking the fix of bug 18.

**How it showed.** After `chroot`, a service read a file outside through `/proc/self/task/HELPER/root`.

**Cause.** The helper keeps the root that the program had when the pager attached, and a thread may follow its siblings' links.

**Fix.** A helper that has `CAP_SYS_CHROOT` makes an empty tmpfs, which is mounted nowhere, its root and its directory. A program
without that capability cannot change its own root either.

**Cost.** One descriptor for each pager. A pager that may not mount leaves the helper's root as it was.

**Test.** `test_the_helpers_root_is_no_way_out_of_a_later_chroot` in `tests/pager/test_misused_pager.py`; it fails without the fix.

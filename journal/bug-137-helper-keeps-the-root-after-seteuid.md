# Bug 137: the helper keeps the old root if the program had set its privileges aside

Status: fixed. Found by: an independent tester, attacking the fix of bug 116.

**How it shows.** A service that is root calls `seteuid`, is paged, becomes root again and calls `chroot`. With `/proc` in its new root, it reaches files
outside through `/proc/self/task/HELPER/root`. Without the `seteuid` it does not.

**Cause.** `Helper::leave_file_system` looks only at the effective capabilities, and the program can raise a permitted one later.

**Fix.** The helper first raises all its permitted capabilities. It then also takes the user that nobody has.

**Cost.** None known.

**Test.** `test_nor_if_the_program_had_set_its_privileges_aside` in `tests/pager/test_misused_pager.py`; it failed without the fix.

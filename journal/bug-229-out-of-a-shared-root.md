# Bug 229: a process that another one chroots can get out through the helper's root

Status: open. Found by: an independent tester, attacking the fixes of bugs 116, 137 and 173.

**How it shows.** An unprivileged process shares its root (`CLONE_FS`) with a privileged one, as in Chromium's setuid sandbox. It gets a helper, and then the other calls `chroot`. If it can still reach `/proc`, the helper's `root` there leads outside.

**Cause.** The helper has a copy of the old root, and no capability with which to leave it.

**Why it is open.** No call gives the helper a capability. It could share the program's root instead, but then the program could no longer enter a mount namespace. That was judged too likely to break ordinary programs, and was not tried.

**Test.** `test_the_helpers_root_is_no_way_out_of_a_chroot_by_a_sharer` is expected to fail.

# Bug 229: a process that another one chroots could get out through the helper's root

Status: fixed. Found by: an independent tester, attacking the fixes of bugs 116, 137 and 173.

**How it shows.** An unprivileged process shares its root (`CLONE_FS`) with a privileged one, as in Chromium's setuid sandbox. It gets a helper, and then the other calls `chroot`. If it can still reach `/proc`, the helper's `root` there leads outside.

**Cause.** The helper has a copy of the old root, and no capability with which to leave it.

**Fix.** If the process has no such capability, and another in the container shares its root, the helper shares that too, and so is confined with it. A shared root keeps a process from entering a mount
namespace, but this one had a sharer already. No privileged sharer can come later: a child has its parent's capabilities, and the kernel lets no setuid program gain any while its root is shared.

**Cost.** A listing of the cgroup for each process that gets a helper, and a `kcmp` with each of its processes for an unprivileged one. Not timed.

**Test.** `test_the_helpers_root_is_no_way_out_of_a_chroot_by_a_sharer` fails on 7fd321d.

# Bug 305: a helper that was taken over could use capabilities that the program's filter kept from it

Status: fixed. Found by: reading every injected call for the mistake of [bug 304](bug-304-rewritten-address-limit.md).

**How it showed.** A program had set its capabilities aside, and forbidden itself `capset`. Another process rewrote its new helper's code. That code then made a folder where the program could not.

**Cause.** To shed its privileges, a helper takes up its capabilities, changes its root and its user, and only then gets its own filter. Calls that the program's filter forbids were made past it, and between them the helper ran its code,
which is in the program's hands. By reading, the `chroot` was a way out of a `chroot` in the same manner, and the paths of `umount2` and `pivot_root` could be rewritten to uncover a masked mount.

**Fix.** If a program has capabilities, and its filter forbids one of those calls, the helper stays under ptrace from the first of them until its own filter is set. That filter is then read back, since it too came through the program's memory.
If anything has failed, the helper ends without running again. It moves mounts only if the program's filter allows `pivot_root` and `umount2`.

**The other injected calls,** by reading:

| call | what rewriting gains |
|---|---|
| `mmap`, `munmap`, `mprotect`, `madvise`, `clone`, `close`, `prctl`, `ptrace` | Nothing: they read no memory. |
| `chdir`, and now `chroot` | The helper is in another folder that the program can reach. |
| `recvmsg`, `socketpair`, `UFFDIO_MOVE` | They act on the program's own memory. |
| `seccomp` | One more filter. Its verdicts can outrank only `SECCOMP_RET_TRACE`, `_LOG` and `_ALLOW`; this was not tried. |
| `io_uring_setup`, and the rest of an interrupted call | Nothing: the filter stays in force. |

**Cost.** Some ten more calls under ptrace for each such process; not measured.

**Test.** `test_a_helper_that_is_taken_over_has_no_use_of_capabilities` in `tests/pager/test_suspended_filter.py` failed in three runs of three without the fix. The two other ways have no test.

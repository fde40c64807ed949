# Bug 62: what cannot be paged is killed at the limit, and some calls are banned

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

Memfds, tmpfs, System V segments and written pages of private file mappings stay resident. So does a process that the pager cannot enter: one
with an io_uring under `attach`, one that has changed the PID namespace of its children and may not change it back, or one that may have no more threads. If that fills the limit, the
container is killed with a message, as it would be killed with no pager. Guards, `SHM_REMAP`, `remap_file_pages` and a program's own userfaultfd
are refused with an error. The limits list them all.

**What is fixed.** A process at its `RLIMIT_NPROC` now gets its helper. If the `clone` fails with `EAGAIN`, the pager waits until every thread has stopped, so that no child can inherit the change, and raises the limit for a second try.
It costs other processes nothing. In the guest, `test_a_process_that_may_make_no_thread_is_paged` shows it. That fails on b0dacdb.

So does a thread that has changed the PID namespace of its children: it steps back into its own for the `clone`, and then returns. A first version of that was a way out of the namespace ([bug 301](bug-301-way-out-of-pid-namespace.md)), and was undone.
Now it is done only if the program's filter would let it do so itself, and the pager compares the namespace before and after. If the thread is not back, its process is killed. A process under 8 MiB, such as `unshare --fork`, is spared that risk and stays resident.
The hazards `children_are_to_start_a_pid_namespace` and `children_are_to_join_a_pid_namespace` show it.

**What is left.** The rows on the two kinds of process were seen; the others are by reading.

| part | |
|---|---|
| Memfds, tmpfs, System V | None that is safe. Their pages can be read or mapped through a name or a descriptor, also from outside, with no fault that a pager hears of, and would read as zeros. |
| Written pages of private file mappings | None. The kernel moves no page out of such a mapping, and tells of no fault on one. |
| A ring under `attach` | None but `--trust-io-uring`. A ring that is running cannot be restricted. |
| An unshared PID namespace | It is left for a process that may not step back, as after `unshare -Up`. Under `run`, the call could be referred and the helper made before it. That would give one to every `unshare --fork`, and was not built. |
| No more threads | None for a hard `RLIMIT_NPROC`, if the pager lacks `CAP_SYS_RESOURCE`. `pids.max` is not the pager's to change. |
| Guards, `SHM_REMAP`, `remap_file_pages` | Under `run` they could be referred, and the range brought in first. That would be a second way for the layout to change, for calls whose users cope with the error. |
| A userfaultfd of its own | None. A mapping can have only one. |

**Tried for memfds and tmpfs.** They could be paged if each use of the file could be held up until its pages are back. A trial program marked such a file with fanotify, on Linux 7.3, and another process used it:

| | `read`, `sendfile` | `pwrite` | `mmap`, then a load |
|---|---|---|---|
| A memfd, or a tmpfs file that was open before the mark | not held | not held | not held |
| A tmpfs file that was opened after it | held | not held | not held |

The mark that is made for this, `FAN_PRE_ACCESS`, gave `EOPNOTSUPP` on both. So a page that is out would read as zeros, which is worse than a kill with a message. It was not put into the pager.

Four more kinds of process that could not be entered now can: see bugs [152](bug-152-own-rlimit-hung.md), [153](bug-153-valgrind-was-not-paged.md), [164](bug-164-syscall-user-dispatch.md) and
[212](bug-212-filter-without-ioctl.md). `tests/pager/test_unpaged.py` shows each part that is left, and is expected to fail.

# Bug 59: valid calls failed or came back short

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

| call | cause | now | left |
|---|---|---|---|
| `unshare(CLONE_NEWUSER)`, `setns`, `seccomp(TSYNC)` | The helper is a second thread, with a filter of its own. | Under `run` the call is referred to the pager, which dismisses the helper, lets the call through, and attaches again. | The hook, `attach` and `--trust-io-uring`: a referred call fails for good once the listener has closed, and those have none or may let go. A `setns` that names no type. |
| `recvmsg(MSG_WAITALL)`, `splice`, `sendmmsg` | A stop cut them short. | They are completed, as are `recvmmsg`, `io_getevents`, `copy_file_range` and a read with `SO_RCVLOWAT`. | The few in the limits, such as a `recvmsg` with room for ancillary data, whose size the kernel has overwritten. An ignored signal can still cut a call of a thread that is not traced while the first is. |
| `mremap` of a range that was partly mapped again | The new part was unregistered, and did not merge. | It is registered as the unmapping is read. That must precede any question about it, since `UFFDIO_CONTINUE` gives a mapping the `anon_vma` that keeps it apart. | A part that is written first, or fills a hole: [bug 78](bug-78-failed-mremap-took-data-away.md). |
| `brk` in a large heap | The same. | See [bug 51](bug-51-out-of-mappings.md). | |
| `/proc/PID/mem` | It faults without leave to retry, and a userfaultfd then fails the fault without telling anyone. | Unchanged. | All of it. No filter can tell such a read from others, and a debugger outside is under none. |

## Why no fix is possible

For `/proc/PID/mem`: `handle_userfault()` returns `VM_FAULT_SIGBUS` unless the fault has `FAULT_FLAG_ALLOW_RETRY`, before it queues a message, and that file's reads ask for pages without it. `proc` has
`FS_DISALLOW_NOTIFY_PERM`, so no pager can hold an `open` or a read of it either. Nor could it keep a whole process resident for whoever has the file open.

For the short counts a fix is left to try: [stops that left a thread in its call](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone) ended most of them, but made worse bugs and were undone.
For the calls that any stop must interrupt, see [bug 77](bug-77-rest-of-a-write-went-to-another-file.md#why-no-fix-is-possible).

**Cost.** Each referred call waits for the pager and for the evictions under way, and leaves the process without a helper for 50 ms. It can fail with `EINTR`
if a signal without `SA_RESTART` comes just then. Each dismissed helper leaves three pages behind. Each unmapping costs one more question about the layout. All unmeasured.

**Tests.** `test_the_helper_steps_aside`, and the hazards `splice_and_sendmmsg_are_whole_despite_stops`, `receives_wait_for_all_that_they_ask_despite_stops` and
`mremap_takes_a_mapping_of_which_a_part_was_mapped_again`; all fail on b583d3d. None tries `io_getevents` or `copy_file_range`. What is left is expected to fail, in
`test_confining.py` and `test_stops.py`.

The review's cases held twice, except that of `/proc/PID/mem`.

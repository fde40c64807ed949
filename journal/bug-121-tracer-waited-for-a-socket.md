# Bug 121: threads that shared a socket or file hung their container

Status: fixed. Found by: an independent tester. It came with the fixes of [bug 77](bug-77-rest-of-a-write-went-to-another-file.md) and bug 50.

**Cause.** The tracer asked for `TCP_INFO`, or called `lseek`, and slept on a lock. Its owner was a thread that waited for a cold page. The page waited
for room, and eviction for the tracer.

**Fix.** On a descriptor of the program's, the tracer itself makes only calls that take none of its locks: `statx` without a server, `F_GETFL`, options of
`SOL_SOCKET`, `poll` of a pipe or a Unix or TCP socket, and a read of `fdinfo` for the position. All others, and the `close`, are errands
(`src/pager/process/tracing/errand.h`): another thread makes them, and is left behind after 100 ms, or 5 ms while an earlier one is still stuck.

Without an answer, a TCP connection counts as the one on which the call began (see bug 77), and a terminal's write stays short. If no thread can be
started, the tracer closes the descriptor itself. A BPF program on `getsockopt` in the pager's cgroup would make that call take the socket's lock; that was not tried.

**Cost.** One more thread for each stop that finds a call on a descriptor, a hand-over for each such call, and a thread for each errand that is stuck. Unmeasured.

**Tests.** The hazard `threads_share_a_socket_and_a_file_despite_stops`, which hangs without the fix. The tester's two cases held once each.

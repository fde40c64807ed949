# Bug 1350: on cgroup v2, a server whose unread sockets fill its limit is killed

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: running the scene of [bug 315](bug-315-unread-sockets-fill-the-limit.md) under swap.

**How it shows.** Eight clients send 48 MiB to a server that has a limit of 32 MiB, has forced its receive buffers up, and reads only after 10 s.
Under `spillway run` on Linux 7.3 it was killed for "memory that is locked, or is the kernel's own". Under a plain `memory.max` of 32 MiB, with no swap,
it ended well, at a peak of 49 MiB. Each is one run in a guest.

**Cause.** The kernel lets sockets pass a limit, and kills only when another charge then fails. The adviser kills once what cannot be paged has filled the limit for a second.

**Left to try.** Leave that kill to the kernel.

**Test.** `test_a_server_outlasts_sockets_that_fill_its_limit` in `swap/test_hazards_in_guests` is an expected failure.

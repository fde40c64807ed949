# Bug 77: the rest of a blocked write went to another file

Status: partly fixed. Found by: an independent tester.

**How it showed.** A thread was blocked in `write` to a pipe, and another pointed the descriptor at a file with `dup2`. After a stop, the call
returned its whole count, but most of the bytes were in the file.

**Cause.** The rest of a call is made by the descriptor's number. The kernel does not show which file a sleeping call holds, and lets go of that
when the call ends.

**Fix.** The call returns its true count, as after `SIGSTOP`, whenever one of these shows that the file is another:

- Before a writer that waits for room is interrupted, and after all other threads have been, the pager looks at the file that its descriptor names. If that has room and
  the thread sleeps on for 50 ms and [a hundred looks](bug-222-slow-reader-cut-a-write-short.md), it waits for another (`replaced_file.h`). This covers pipes and Unix sockets, which count nothing.
- A regular file must stand as far in as the first part was long, a TCP connection must have carried that much, and a device must be one that cuts writes short.
- From the stop on, the file must stay the same. It is noted before any thread is let go, and compared again when each further call has entered the kernel.

**What is left.** Each of those is evidence against a file, and none is proof for it. The rest still goes to a pipe, Unix socket or terminal, or a file or
connection that has come far enough, if:

- that is full too; the thread was reading, or was copying or waiting for a page, as was seen under qemu; the process has over 128 threads; or the kernel shows no `wchan`;
- an ignored signal, such as the `SIGCONT` that `run` passes on, comes at about the time of the stop: 9 of 72 runs beside a pager that was paused again and again;
- the descriptor changes between the last comparison and the kernel's own look, a wake-up later.

A call that had moved nothing starts again by its number, as after `SIGSTOP`.

**Tried: not interrupting a sleeping thread.** In a trial program, a hardware breakpoint at the call's return, set with `perf_event_open`, did stop the
thread on its way out, for about 0.15 ms each. It was not built into the pager. It leaves out a thread that is copying, and one that blocks `SIGTRAP`, and a tracer
cannot let go of a thread without stopping it.

**Weighed, and not built.** Completing only with proof would mean a short count in nearly every process with several threads, which is
[bug 59](bug-59-valid-calls-failed.md) for all of them. A BPF iterator could search the thread's kernel stack for the file's address, but stale words
there make that a guess too. A record of each call's file as it begins needs a hook on every system call of the host.

**Cost.** A stop reads `wchan` for each thread: 9 to 17 µs in a trial program, beside 9 µs to interrupt it. Hence the bound of 128 threads, as the throttle races the
process. A stop that finds a replaced file begins 50 ms late. Of several writers on one pipe, one can be taken for such if the one before it gets no processor for that long, and then
has a short count; that was not seen.

**Tests.** The hazards `a_write_stays_with_its_file_despite_stops`, which fails on b583d3d, and `a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops`, which fails on 233727e.
`writers_that_share_a_pipe_write_all_despite_stops` guards against false alarms. No test aims at the two comparisons after the stop. `descriptor_goes_to_a_full_pipe_during_a_write` in
`test_open_bugs.py` is expected to fail.

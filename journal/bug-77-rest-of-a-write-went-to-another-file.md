# Bug 77: the rest of a blocked write went to another file

Status: partly fixed. Found by: an independent tester.

**How it showed.** A thread was blocked in `write` to a pipe, and another pointed the descriptor at a file with `dup2`. After a stop, the call
returned its whole count, but most of the bytes were in the file. A `read` or `epoll_wait` likewise started again on the new file.

**Cause.** A stop interrupted every thread. An interrupted call lets go of its file, and can go on only by the descriptor's number.

**Fix.** A stop no longer interrupts such a call: [the thread is left in it](../docs/pager.md#stopping-a-process), and stopped by a hardware breakpoint if it returns. A running thread is stopped in user mode, by a timer.
That also ends the common form of [170](bug-170-recvmmsg-left-a-gap.md), [171](bug-171-waits-ended-early.md) and the short counts of [59](bug-59-valid-calls-failed.md). Three things had stood in the way:

- A thread may block any signal but `SIGSTOP`, so the traps send that. It would discard a pending `SIGCONT`, so none is set while there is one.
- A sleeping thread cannot be detached. The tracing thread's exit lets go of it without waking it.
- An ignored signal that comes just then cuts the call short, unseen. `ignored_signals_do_not_shorten_writes` showed that. So a first thread that is left in its call is watched for 100 ms more.

At first the throttle lost its race more often beside a thousand threads in `read`: three others that called `mmap(MAP_POPULATE)` saw it fail in 10 runs of 20, against 1 before. A stop had to wait until the last one's
breakpoints were removed. That now gives way, and running threads come first; it then failed in none of 20. No test holds this, since it is a race that the pager may lose.

`run` no longer passes a `SIGCONT` on to a command whose first thread sleeps, and for which it would do nothing else.

**What is left.** [Some stops](../docs/limits.md#stops) still interrupt the call, and it is then completed by number as before. It returns its true count instead if there is evidence that the file is another: the
descriptor has changed since the stop began; a writer sleeps on for 50 ms and [a hundred looks](bug-222-slow-reader-cut-a-write-short.md) beside a file with room; a file or connection has not come so far.

## Why no fix is possible

That is, for the rest, with what the kernel offers a tracer.

- A helper can be started, and an exit word asked for, only by a thread of the process, which must leave its call for that. If all wait for ever, not attaching gets the container killed.
- `sig_ignored()` returns false for a traced thread, so an ignored signal wakes it. And a thread that is not traced cannot be held: a trap's `SIGSTOP` would stop the whole process for its parent to see.
- Both freezers end a call as a signal does, and the watchdog has nothing else.
- Once the call has ended, nothing tells which file it had. Never going on with it would give a short count or `EINTR` to every program with threads, to guard the few that reuse a descriptor in use.

One thing is left to try: a BPF program could read the named file's reference count before and after the interruption. That would turn the wrong file into a short count, not into the right one.

**Cost.** On a busy machine, an `mremap` of 48 MiB, which needs a stop, took 2.0 ms as before; beside a spinning thread 3.0 against 2.3; beside 100 in `read` 20 against 9; and beside 100 in `pause` 10 as before. These are single runs.
A stop waits for each running thread to get a processor, up to a second. Each thread that is left in its call takes one of the pager's descriptors meanwhile, and may be held up for 5 ms as it returns.

**Tests.** In `test_undisturbed_calls.py`, `descriptor_goes_to_a_full_pipe_during_a_write`, `a_waiting_call_takes_nothing_from_the_next_file` and `test_sigcont_does_nothing_to_a_program_that_waits` fail on 7fd321d. Three others guard the
new way: a process whose threads all wait is paged, a sleeping thread is let go, and a pending `SIGCONT` stays. The hazards `a_write_stays_with_its_file_despite_stops` and
`a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops` remain. `descriptor_is_replaced_before_its_reader_is_asked` in `test_open_bugs.py` and `test_sigcont_does_nothing_to_a_running_program` are expected to fail.

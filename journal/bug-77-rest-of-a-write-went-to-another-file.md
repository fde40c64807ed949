# Bug 77: the rest of a blocked write went to another file

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** A thread was blocked in `write` to a pipe, and another pointed the descriptor at a file with `dup2`. After a stop, the call
returned its whole count, but most of the bytes were in the file.

**Cause.** The rest of a call is made by the descriptor's number. The kernel does not show which file a sleeping call holds, and lets go of that
when the call ends.

**Fix.** The call returns its true count, as after `SIGSTOP`, whenever one of these shows that the file is another:

- Before a writer that waits for room is interrupted, and after all other threads have been, the pager looks at the file that its descriptor names. If that has room and
  the thread sleeps on for 50 ms and [a hundred looks](bug-222-slow-reader-cut-a-write-short.md), it waits for another (`replaced_file.h`). This covers pipes and Unix sockets, which count nothing.
- A regular file must stand as far in as the first part was long, a TCP connection must have carried that much, and a device must be one that cuts writes short.
- From the stop on, the file must stay the same. It is noted before any thread is let go, and compared again when each further call has entered the kernel.
- A call that is to return its count is marked so in the thread's registers. A second stop could otherwise come before the thread had left the kernel, and go on with the new file.

**What is left.** Each of those is evidence against a file, and none is proof for it. The rest still goes to a pipe, Unix socket or terminal, or a file or
connection that has come far enough, if:

- that is full too; the thread was reading, or was copying or waiting for a page, as was seen under qemu; the process has over 128 threads; or the kernel shows no `wchan`;
- an ignored signal, such as the `SIGCONT` that `run` passes on, comes at about the time of the stop: 9 of 72 runs beside a pager that was paused again and again;
- the descriptor changes between the last comparison and the kernel's own look, a wake-up later.

A call that had moved nothing starts again by its number, as after `SIGSTOP`.

**Weighed, and not built.** Completing only with proof would mean a short count in nearly every process with several threads, which is
[bug 59](bug-59-valid-calls-failed.md) for all of them. A BPF iterator could search the thread's kernel stack for the file's address, but stale words
there make that a guess too. A record of each call's file as it begins needs a hook on every system call of the host.

**Cost.** A stop reads `wchan` for each thread: 9 to 17 µs in a trial program, beside 9 µs to interrupt it. Hence the bound of 128 threads, as the throttle races the
process. A stop that finds a replaced file begins 50 ms late. Of several writers on one pipe, one can be taken for such if the one before it gets no processor for that long, and then
has a short count; that was not seen.

**Tests.** The hazards `a_write_stays_with_its_file_despite_stops`, which fails on b583d3d, and `a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops`, which fails on 233727e.
With two stops in a row, as it has now, that failed 19 runs of 47 on 32d0031, and none of 24 since.
`writers_that_share_a_pipe_write_all_despite_stops` guards against false alarms. No test aims at the two comparisons after the stop. `descriptor_goes_to_a_full_pipe_during_a_write` in
`test_stops.py` is expected to fail, as is `a_waiting_call_takes_nothing_from_the_next_file`.

## The attempt that was undone

**What it was.** A stop left a thread asleep in any call that it would spoil, and a hardware breakpoint caught the thread if it returned. A running thread was stopped in user mode, by a timer. Both were perf events that
sent `SIGSTOP`, which no thread can block. A sleeping thread cannot be detached, so its tracer's exit let go of it. Since an ignored signal wakes a traced thread, the first thread was watched for 100 ms more, and `run` withheld a
`SIGCONT` that seemed to have nothing to do. The code is in 5ed291d, with 2553698 and f46b0dd; d37760e took it out.

**What it gained.** `descriptor_goes_to_a_full_pipe_during_a_write` passed, and a waiting `read` or `epoll_wait` took nothing from the next file. The test of [bug 170](bug-170-recvmmsg-left-a-gap.md) went from 48 failures in 48 runs to none in 48.
The expected failures of [171](bug-171-waits-ended-early.md) and [151](bug-151-stop-failed-ring-requests.md) each passed 100 runs of 100, and a `recvmsg` of [bug 59](bug-59-valid-calls-failed.md) was whole. All five bugs remained in rarer forms.
A stop beside 100 threads in `read` took 20 ms for 9, in single runs.

**What it broke.** An independent tester found five regressions:

| bug | what the program saw |
|---|---|
| [287](bug-287-recv-wrote-to-read-only-memory.md) | `recv` wrote to read-only memory |
| [291](bug-291-sigchld-failed-another-threads-wait.md) | `EINTR` with no handler, after about half of all stops, if the first thread was reading from a child |
| [288](bug-288-a-stop-discarded-sigcont.md) | A `SIGCONT` was lost |
| [292](bug-292-run-dropped-sigcont.md) | It stayed stopped after a `SIGCONT` to `run` |
| [289](bug-289-debugger-could-not-attach.md) | A debugger could seldom attach |

**Why it was undone.** The first is a wrong byte, and the second comes to ordinary programs, whereas this bug takes one that reuses a descriptor in use. The tester thought all five mendable, and each file has the idea.

**Tried again with those mends,** on the commit before d37760e: no watch of the first thread, no traps in a process that catches or blocks `SIGCONT`, every call interrupted before unwritable pages leave, and every `SIGCONT` passed on.
In one run of each, this bug's two scenes passed, with those of bugs 287, 288, 289 and 291, and 15 hazards of stops. But with `SIGCONT` blocked, as in any thread that blocks all signals, the two scenes went to the wrong file in 6 runs of 6.

So it narrows the bug and does not end it. Its 1,100 lines were not carried over to today's tracer, as they would put a breakpoint and a `SIGSTOP` into every stop of every program. Its gain for
[bug 151](bug-151-stop-failed-ring-requests.md) has since been had without it.

## Failing visibly: tried, and not kept

In a process with several threads, a stop neither completed nor restarted a read, a write or an `epoll_wait`. The call returned its count so far, or `EINTR`. One run of each test, on Linux 7.3:

| tests | outcome |
|---|---|
| `descriptor_goes_to_a_full_pipe_during_a_write`, `descriptor_goes_to_another_pipe_during_a_write` | Passed. |
| `a_waiting_call_takes_nothing_from_the_next_file` | Failed, and no longer with this bug's symptom. |
| The 14 hazards `..._despite_stops` | Nine failed, among them `writers_that_share_a_pipe_write_all` and `receives_wait_for_all_that_they_ask`. |

So programs that reuse no descriptor would get short counts, and `EINTR` with no handler. One that does not look at the count of a blocking `write` would lose bytes in silence.
To fail only the right calls takes proof that the file is another, which is what the kernel does not give.

## Why no fix is possible

That is, for what even that design left, with what the kernel offers a tracer.

- A helper can be started, and an exit word asked for, only by a thread of the process, which must leave its call for that. If all wait for ever, not attaching gets the container killed.
- `sig_ignored()` returns false for a traced thread, so an ignored signal wakes it. And a thread that is not traced cannot be held: a trap's `SIGSTOP` would stop the whole process for its parent to see.
- Both freezers end a call as a signal does, and the watchdog has nothing else.
- Once the call has ended, nothing tells which file it had. Never going on with it would give a short count or `EINTR` to every program with threads, to guard the few that reuse a descriptor in use.

**Tried for those, and not kept.** A trial program read the named file's reference count with BPF, before and after it interrupted a writer. If that did not fall, it took the file for another. Under qemu on Linux 7.3:

| the writer's pipe | taken for another |
|---|---|
| replaced by a full one | 20 of 20 |
| the same, and full | 2 of 200 |
| the same, and being read | 1 of 199 |
| the same, being read, and written by a second process too | 14 of 198 |

So it finds the wrong file, but would give short counts to programs that reuse no descriptor. Nor would it lead to the right file.

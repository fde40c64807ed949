# Bug 30: a core was cut short, empty, or had zeros for cold pages

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** The kernel gave up on a core, and the pager logged "the file cannot be found" and left it short. A crash while the pager
was paused left zeros for the cold pages. With a running pager, 4 of 146 crashes during a burst of growth on crowded cores left an empty file, and a young
child's core once had zeros.

**The causes, and their fixes.**

- *The pager knew a core by the process's name page,* which comes last in the file, and which a young child may not have yet. Such a core is now known by its
  first note: the id, instruction pointer and stack pointer of the thread that dumped.
- *The pager's own stop ended the dump.* On Linux 7.3, `PTRACE_INTERRUPT` makes the kernel give up: a program without Spillway got no core in 197 of 300 tries
  that way, against none of 300 without. The throttle did that to a process that crashed while it grew. A thread that has taken a fatal signal is no
  longer interrupted.
- *The pager could not hold a thread that it was tracing already.* That was so in all four of those failures. A running thread can be let go only by its tracer's exit, so the
  `Tracer` now ends that thread of its own. Real-time priority for the repair, an earlier guess, was not the cause.
- *A paused pager heard of the dump too late.* The watchdog now listens too, and holds the dying thread until the pager has completed the core.
- *The watchdog could not hold a thread that a paused pager was tracing.* A thread that takes a crash's signal under a stop is now let go with it, and is not seized again.
  `PTRACE_O_TRACEEXIT` on every stop would have done too, but then each `exec` would wait for the pager to let the threads that it kills go on.
- *A stop seized the thread just after it had taken the signal, and the pager was paused before it noticed.* The watchdog, which then cannot trace the thread,
  [resumes the pager](#a-stop-that-has-the-dying-thread).
- *A child runs before its address space is listed,* and its core was then passed over without a word. The repair now waits for that.
- *A core could pass for whole that was not* (by reading; not seen). A resident page that could not be read through the process was taken for zeros, and
  shared mappings were skipped if the process could not be found. Shared pages are now read from their file, and any other failure leaves the warning in.

**What remains.** If neither the pager nor the watchdog runs during the dump, the core has zeros, and a warning that gdb shows. By reading, so it has if a stop seizes the thread in the
moment after it has taken the signal, and the pager is then frozen or held by a debugger, which no signal ends.

## A stop that has the dying thread

The attempt that was left was `PTRACE_O_TRACEEXIT` on every stop. It was not built, since by reading it deadlocks: an `exec` waits for the threads that it kills, those wait at their exit for the tracer,
and the tracer's `PTRACE_SEIZE` of the next thread waits for that `exec`. Today any thread of the pager's breaks that circle by reaping them, but only the tracer could let them go on.

Instead the watchdog looks who has the thread. While that is one of the pager's stops, it resumes a pager that a signal has stopped, as it does for [a writer of the limit](bug-54-limit-written-during-a-loan.md), and tries again.
So a crash at that very moment ends an operator's pause of the pager. Nothing changes for a process that does not crash.

## Why no fix is possible

`handle_userfault()` gives up at once for a thread that dumps core, and the kernel waits for no listener. Only a tracer can hold the dying thread, and must have begun before the dump ends. Tracing for good would shut out debuggers, and have every exit and `exec` wait for the pager. So
for the first case no fix is left to try. In the second the watchdog cannot take over, since a thread has one tracer.

**The cost.** While its pager is paused, the parent of a process that has dumped core waits. Each stop of a thread reads its `stat` first. The watchdog has one more
thread and, once there is paging, a subscription to the host's crashes. None was measured.

**Tests.** In `tests/pager/test_core_dumps.py`, those of a core that the kernel cut short, of a dump that the pager slept through, of a process that it is tracing, and of
a child that it has not listed (its shared form; the private one passed on the old code too). `TracedThreads.StoppingAProcessDoesNotEndItsCoreDump` fails 49 of its 100 crashes without
its fix. `test_it_does_though_the_pager_is_paused_as_the_dump_begins` was an expected failure, and now passes. So was `test_so_is_one_that_begins_just_before_a_stop_whose_pager_is_then_paused`, which fails on e2fe245b.
`test_a_dump_that_the_watchdog_slept_through_too_is_whole` shows what remains. It is expected to fail, and accepts only a core that carries the warning.

**Runs.** With seven copies at once on two cores, `test_cold_pages_are_in_the_core_before_the_parent_hears[shared]` failed 3 of 98 runs before, 2 of 210 with every fix but
that of the interrupt, and none of 140 with all.

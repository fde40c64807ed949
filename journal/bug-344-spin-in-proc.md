# Bug 344: a process stayed "stopped with ptrace until the pager has attached" for ever, after it had exited

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed.
Found by: a stress test in the Linux 6.12 guest, once in about fifty runs. 32d0031 has it too.

## How it showed

A program had printed its last line, and `spillway run` never ended. The log spoke of a stop that lasted over a minute.

## The cause

Whoever clears away a dead thread also removes its entries in `/proc`, and can be preempted in the middle of one. Another
thread that then looks up a folder above that entry spins in the kernel (`d_invalidate`, `shrink_dcache_parent`) until the
first has finished. The pager's tracer and scanner look there as a process exits, and have real-time priority. If the
first thread is pinned to the same processor, as a helper or a program's own thread can be, it cannot move away.

Usually the kernel gives ordinary threads a turn after a second. But Debian's 6.12.124 does not on a processor that came
online after boot (`/sys/kernel/debug/sched/fair_server/cpuN/runtime` is 0), and all but the guest's first are such.
Beside a real-time loop, an ordinary thread ran after 1.00 s on the first processor, and not in 5 s on the second or fourth.

No stack was taken of the first hang. But with the scanner and a parent that reaps paged children both pinned to the second
processor, the same message came within 150 exits, with the tracer in `shrink_dcache_parent`. On 32d0031 the scanner
stuck there within 100. A program of twenty lines does the same without Spillway.

## The fix

Once a second the stall monitor looks at the pager's real-time threads. Those that were runnable at two looks and have not
slept in between become ordinary for 20 ms. So the spin ends after two or three seconds.

## What it cost

A listing of the pager's threads each second, and 20 ms without priority for a thread that has worked for a whole second.
Neither was measured.

## What is left

The stall monitor is an ordinary thread. If the whole pager may use only that one processor, it gets no turn either. Giving the
monitor a higher real-time priority is left to try. Writing 1000000000 to that processor's `period` and 50000000 to its `runtime`
gave ordinary threads their turn back. The agent's real-time threads are not covered, nor is a spin after the monitor has stopped; neither was seen.
Nor are the watchdog and the thread for core dumps. A pager that has inherited real-time priority, but may not ask for it, cannot give it back to a thread.

## Tests

`tests/pager/test_spinning_threads_of_the_pager.py` stages the spin in the guest. Its first test hangs on 32d0031 and passes now.
The second is the expected failure for what is left. With the fix, the pinned parent above reaped over 250 children in each of two guests.

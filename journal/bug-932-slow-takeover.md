# Bug 932: on slow processors, a takeover stalls pages for over 2 s

Status: open. Found by: a whole run of `.ci/run` on a busy machine.

**How it showed.** In emulated guests, after the swap server was killed, a page waited for 2.0 to 2.5 s, on all three transports. On a quiet machine it is 0.6 to 1.2 s. No page was lost.

**Cause.** The standby's work and the requests that have piled up take processor time, and nothing bounds that. Two guests that shared five cores, one run each:

| | from the takeover until an area serves, s | the longest wait, s |
|---|---|---|
| ac820ce | 0.4 to 0.9 | 2.2 |
| with the later fixes | 0.4 to 2.0 | 2.7 |

With four quiet cores, the later code's longest wait was 0.8 s. A [fixed speed](bug-380-one-slow-processor.md) would have qemu run all four processors in one thread.

**Where the time goes.** On Linux 6.1 and NBD, with four emulated processors on two cores, the areas served again 0.35 to 0.55 s after a takeover began. Yet programs waited for up to 4.1 s,
and for 2.6 s with no kill at all. Their stacks showed that nearly all long waits were in `wbt_wait`: the program was reclaiming, and queued for each page that it wrote.
Since [bug 363](bug-363-merged-reads.md)'s fix each page is a request, and takes a turn of its own in the kernel's throttling of writes.

**Tried,** in that guest, with eight kills and one run each:

| | the longest wait, s | why not |
|---|---|---|
| as it is | 2.8 | |
| requests are merged | 1.2 | The kernel has one switch for reads and writes, so a lost page would fail its neighbours again. |
| no throttling of writes | 1.2 | Writes that wait for room would hold every tag, and [no read would pass them](transports.md#what-each-precaution-is-for). |
| one reclaiming thread for each container, not four | 3.1 | No better. |

**Tests.** The five guests of `test_server_faults.py` that time a stall are expected to fail if it takes 2 to 6 s, or the guest over 240 s. They go on to make every other check.
A stall is excused only in proportion to how much slower than on a quiet machine the guest filled its memory, before the first kill.
**That is weaker** on a slow machine only. `test_a_hundred_kills`, among the long tests, still demands the 2 s.

**Seen again, on NBD and quiet cores.** One wait took 2,138 ms. It began 0.5 s after one kill and spanned the next, 1.1 s later, so it was probably two takeovers added: the kernel resends a dead socket's requests only about once a second.
Sixteen more runs of the scene had at most 1,781 ms: up to 1,155 with [the policy](policy.md), and the higher figures with it standing aside.
Its excuse is scaled by a fill that took 13 s and now takes 7, so it excuses less than it did.

**That test was wrong, and is replaced.** It meant to keep one stall apart from the next by waiting until every checker had got further. On NBD that is no proof: a checker can get further, and only then
meet a page whose request died with the socket, and which the kernel sends again [up to 1.15 s after the takeover](transports.md#what-each-precaution-is-for). A kill just before then costs that request a second period.
The 2,138 ms fit that (0.6 s until the kill, 0.4 s of takeover, 1.1 s), but were not reproduced. The block layer adds its second to every timeout, so no setting shortens it.
The scene keeps its kills and their timing. On NBD alone, a wait that spans a kill or the upgrade is now cut there, and each part has the 2 s.
A first replacement let 1.2 s pass before each kill. A second reader found it less strict, since hardly any kill then came before the requests had been sent again.

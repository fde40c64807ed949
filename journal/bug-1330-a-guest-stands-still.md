# Bug 1330: a Linux 7.3 guest stands still amid faults

Status: closed as a limit of the kernel's. Found by: two independent checks under random faults, once each.

**How it showed.** The guest printed nothing more until it was ended, minutes later; not even the script's own dump after a timeout. Both times a donor had just been killed.
The second time, on 1491fa74 with ublk, another donor was paused, all had reclaimed, and server and standby had been killed eight seconds before. No page had been wrong or lost until then.

**Cause.** `ps`, `pidof` and `pgrep -f` read `/proc/PID/cmdline`, which is in the process's own memory. If that page is out and both its holders are away, the reader waits for it. A script
that lists processes before it resumes its paused donor therefore waits for good, and so does a dump that lists them. The host is alive meanwhile.

**The scene again,** on 2642cefe and Linux 7.3 with ublk, under four churning programs. In each round all donors reclaim, server and standby are killed, and 8 s later one donor is paused and
another killed. The script then runs `pidof`, restarts the dead donor and resumes the other.

| the donors | `pidof` runs | rounds | outcome |
|---|---|---|---|
| lend nothing after their reclaim | in the background | 7 | It never waits. |
| lend again at once | in the background | 5 | It waits in 2 rounds. The script goes on all the while, and the programs do once the donors are back. |
| lend again at once | in the foreground | 1 | **The console is silent** for 377 s, until the timeout. The kernel then answers SysRq, and shows `pidof` in `proc_pid_cmdline_read`, `do_swap_page` and `folio_wait_bit_common`. |

The host stood still in none of the 13 rounds. The second of those guests ran out of its 500 s after its last round, on overloaded cores; its dump shows that the programs had just been running.

**What is not proved.** The scripts of the two checks were not kept, so nobody can show that they listed processes at that moment. Nothing in the cause is particular to 7.3.

**Since then** the harness prints every processor's and task's stack at a timeout, and qemu's registers even if the kernel is dead. A guest that stands still for another reason will say so.

**Test.** `swap/test_guest_timeout` checks that dump. At first it lost most tasks on Linux 7.3, whose log overflowed before a thread had printed it.

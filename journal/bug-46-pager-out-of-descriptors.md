# Bug 46: short of descriptors, `fork` hung and the watchdog could not kill

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

This is the side of the pager and its watchdog.

**How it showed.** With 1,024 descriptors and 200 forked workers, `fork` hung for good. With a higher hard limit, a watchdog
whose pager had been killed could open nothing, and so left the container and its cgroup.

**Cause.** A fork's event brings a descriptor, and `EMFILE` was taken for "no message". The watchdog shares the pager's
descriptors, but had kept the low soft limit.

**Fix.** `DescriptorBudget` shares them out.

- The watchdog raises its own limit, and the pager stays eight below it.
- A helper, which takes seven, is given only while half of all are free, or when nothing can be evicted without it.
- A new address space waits until 32 are spare beside its own two. Any call that finds none waits too, while a thread closes
  those of processes that have ended.
- After ten seconds at its limit, the pager logs the remedy and exits, and the watchdog kills the container.

**What remains.** Each process needs two descriptors for as long as it lives, since the kernel delivers faults through them. So the pager raises its own hard limit
to 524,288, and not its command's. One without `CAP_SYS_RESOURCE` cannot, and with a hard limit of 1,024 it still cannot serve more than about 300 processes; the container is then killed with
a message, where it used to hang.

The limit is for each table of descriptors: in a small program under a limit of 64, four threads that had each called `unshare(CLONE_FILES)` opened 60 files each. So a fix is possible. But a userfaultfd could then be used only by the threads of its table,
while today any of the pager's threads, and the watchdog, uses any. Every fault and eviction would have to be routed. That is left to try; it was not built for a host that gives root neither `CAP_SYS_RESOURCE` nor a high hard limit.

**Cost.** Under a low limit, children go without a helper for longer, and their pages stay in meanwhile.

**Tests.** The last four of `tests/pager/test_ending.py`, of which one shows what remains and is expected to fail. On the old code
the watchdog left the cgroup, and the pager that ran out hung. `descriptor_limit_is_lifted` runs under qemu, where root has that capability.

## The agent

**How it showed.** Borrowers' connections took all of an agent's descriptors, so it could accept no command, read no
`/proc/meminfo`, and start no reclaim.

**Fix.** The last eighth of the descriptors (at least 28, at most 512) go to no TCP connection and no borrower of its own.
A caller that would need one is turned away, and the log names the limit.

**Cost.** An agent with a low limit serves that many fewer. One that is turned away may be a volume with slabs there, which
keeps calling.

**Tests.** `test_connections_leave_an_agent_the_descriptors_for_a_reclaim` in `device/test_donor_disks.py`.

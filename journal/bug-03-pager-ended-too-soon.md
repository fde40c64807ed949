# Bug 03: a living process read zeros, or was killed, once its pager thought that it had finished

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A child that had moved to another cgroup read zeros when the rest of its container ended, and a process
that an operator had moved was killed. `attach` took a container for ended when it had no descriptor to list it with. And it
let go, saying that every page was resident, just as a daemon with cold pages forked and exited.

**Cause.** The end was judged from one listing of the cgroup, in which an error counted as an empty list. Letting go counted
the pages of a list of processes that could be out of date. On the way out, the pager then closed every userfaultfd.

**Fix.**

- A pager ends only when five listings in a row are empty and the kernel says of every address space that nobody uses it.
  Forks are counted, so a look that a fork has overtaken is known to be stale; letting go uses the same count.
- A userfaultfd is released only when its memory has gone, or after letting go has succeeded. A pager that is destroyed with
  a process still alive lets go of it, or else kills it and says so.
- In a pager, opening a file or listing a folder waits out a shortage of descriptors or of kernel memory instead of
  failing (see [bug 46](bug-46-pager-out-of-descriptors.md)).
- Signals to `run`, a kill past the total, and the watchdog all reach processes that have left the cgroup. The watchdog
  knows them by the keep-alive ring in their memory.

**Cost.** `run` and `attach` now stay for as long as such a process lives. An ending takes 4 ms longer, and the ring is made
at the start instead of with the first helper.

**Tests.** `tests/pager/test_ending.py`. On the old code, the four tests of processes that leave failed, and one of the three
attempts at letting go read zeros.

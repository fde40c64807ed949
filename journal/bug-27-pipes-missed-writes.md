# Bug 27: A pipe gave stale bytes after `vmsplice`

Status: fixed. Found by: an outside review of b583d3d.

**Now:** `vmsplice` is refused where the pager cannot hear of it, and a page that waits for the helper is never replaced by a copy. See [refusing calls](refusing-calls.md). What follows is from before that.

**How it showed.** A program put a page into a pipe with `vmsplice`, and wrote to it later. If the page had been evicted in
between, the reader got the old bytes.

**The cause.** A pipe holds a page by a plain reference, which stops neither a move nor a punch. Private pages were checked for
those only on hosts with NFS or FUSE, and shared pages only if they had been written since they came back.

**The fix,** in four parts.

1. Under `run`, the filter refers each `vmsplice` to the pager. From the first one on, private pages get the reference check. The shared pages that the
   call names count as written, which takes them out of any eviction under way, and they stay until the call has ended.
   Bugs [117](bug-117-vmsplice-waited-for-a-pipes-lock.md) and [124](bug-124-enlarged-pipe-missed-writes.md) were flaws in this.
2. A referred call fails with `ENOSYS` once its listener has gone. So the pagers that may let go, those of the hook and of `attach`, hear nothing, and check every
   page, of both kinds. That alone brought [bug 44](bug-44-debugger-deadlock.md) back for them, so a check no longer waits
   for a helper that is held up: only its pages do.
3. A pipe could still take a shared page between its check and its punch. The pager now asks `/proc/kpageflags`, after the punch, whether each frame has been freed. If not, the pipe holds
   an orphan. The page in its place can be read, but stays write-protected, and a writer waits until the orphan is freed (`OrphanedPages`). So the write comes after the
   pipe's read, and the reader is right not to see it. Until then `attach` does not let go, and the file cannot be opened.
4. A mapping that `mremap` adds, or moves and extends, has no protection. Its thread waits until the pager has read the event, so the pager now protects those pages first. An unread
   event makes the process's own userfaultfd refuse that, but the kernel lets any other of that memory do it, and the pager has one with nothing registered.

**What remains,** under the hook, `attach` or `--trust-io-uring`:

| | |
|---|---|
| The pipe is read only after the waiting write, as by the writer itself | A hang, of which the log warns after 2 s. It used to be wrong bytes. |
| While the pipe holds an orphan, the program unmaps that page, has `mremap` extend the mapping over it again in place, and writes to it | Old bytes. The new part has no protection, and no event is sent. Keeping readers out too would close this, but a second `vmsplice` of the page would then wait for it with the pipe locked, for good: that would hang programs that never write what they have spliced. By reading, the same goes for a thread that writes through a new mapping before the `mremap` of another has returned. |
| A freezer, or a debugger that cannot be made to let go, stops the helper during the check of private pages that a pipe holds, and a thread then waits 3 s for one | Old bytes. Only the helper can check a page or put it back, so [the batch waits for it](bug-44-debugger-deadlock.md). To wait longer would deadlock any tool that stops a process and then reads its memory. |

## Why no fix is possible that leaves other programs alone

`vmsplice` takes a page by `get_user_pages_fast`, which takes no lock and asks only whether the page table has it readable. A punch cannot be refused or undone, and every call that fills a
hole copies. So from the check to the punch, either the page is in no page table, or no thread makes that call.

| way | why not |
|---|---|
| Unmap the page from every process, and register minor faults | Nothing unmaps it from outside. In an experiment on Linux 7.3, a page that was mapped twice stayed mapped through `MADV_COLD`, a migration and `MADV_PAGEOUT`; only one mapped once left. The helper could use `MADV_DONTNEED`, but that acts on whatever is at the address by then, and would destroy private memory that had just been put there. |
| Stop every process from the check to the punch | Built. The hazard passed 3 runs of 3, where it had failed 3 of 3. But a job with 48 workers took 15.7 s instead of 5.0, and every program with shared memory would be stopped hundreds of times a second. |
| Refer the call under the hook and `attach` too | Not built. It would close the first two rows. But a filter cannot be taken back, so a process would have to stay behind after letting go, and killing that would break `vmsplice` for good. And no such container, paged or not, could have a listener of its own. |
| Keep shared memory resident there | PostgreSQL would be killed at its limit. |

The last three would work, so a fix is left in that sense. Each harms ordinary programs for the sake of one that writes to what it has spliced, and we have taken none.

**The cost.**

- Under the hook and `attach`, every eviction is checked. That was measured before at 1.7 times as long for a job that does nothing but evict, and not again now.
  Shared pages that were only read are migrated again, which [had cost](shared-memory.md#taking-a-page-away) about 40% more of the pager's processor time.
- Under `run`, each `vmsplice` waits for the pager and can fail with `EINTR`, and on Linux 6.12 too a container can no longer have a
  seccomp listener of its own, unless `--trust-io-uring` is given. The wait was not measured.
- A look at the frame of each shared page that leaves under the hook or `attach`. At first a frame that had been reused could pass for an orphan: that was [bug 271](bug-271-reused-frame-passed-for-an-orphan.md).

**Tests.** The hazards `a_pipe_sees_writes_after_vmsplice`, `cold_shared_pages_stay_in_a_pipe_that_took_them_unwritten` and
`..._that_takes_them_as_they_leave` failed on b583d3d, and pass under `run`. `test_splices.py` has the rest, under `attach`. Its
`test_a_pipe_that_takes_shared_pages_as_they_leave_misses_no_write` stalls the pager before a punch, and fails on 7fd321d. Its two cases with `mremap` fail on 32d0031. The file also has an expected failure for each row of what remains, which accepts only that failure.

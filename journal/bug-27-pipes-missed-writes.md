# Bug 27: A pipe gave stale bytes after `vmsplice`

Status: partly fixed. Found by: an outside review of b583d3d.

**How it showed.** A program put a page into a pipe with `vmsplice`, and wrote to it later. If the page had been evicted in
between, the reader got the old bytes.

**The cause.** A pipe holds a page by a plain reference, which stops neither a move nor a punch. Private pages were checked for
those only on hosts with NFS or FUSE, and shared pages only if they had been written since they came back.

**The fix.** Under `run`, the filter refers each `vmsplice` to the pager, on every kernel. From the first one on, private pages get the reference
check. The shared pages that the call names count as written, which takes them out of any eviction under way, and they stay until
the call has ended. Bugs [117](bug-117-vmsplice-waited-for-a-pipes-lock.md) and [124](bug-124-enlarged-pipe-missed-writes.md) were flaws in this.

A referred call fails with `ENOSYS` once its listener has gone. So the pagers that may let go, those of the hook and of `attach`, hear nothing, and check every
page, of both kinds. That alone brought [bug 44](bug-44-debugger-deadlock.md) back for them: a debugger that stopped the helper during a check hung the
container. Where only a pipe could hold the pages, such a check is now cut short.

**What remains,** for those pagers only:

- A pipe can take a shared page between its check and its punch. The hazard that aims at that fails within a second.
- A pipe can miss writes to the pages of a batch whose check was cut short.

The debugger's scene at first still hung, twice in about thirty runs. The wait for a move back has since been [mended](bug-44-debugger-deadlock.md). A FUSE
mount elsewhere on the host may have been another cause, so the test now hides those from its pager.

**Tried for the first.** Stopping every process from before the check until the punch closed it: the hazard passed 3 runs of 3, where it
had failed 3 of 3. But a job with 48 workers took 15.7 s instead of 5.0, and every program with shared memory would be stopped hundreds of times a second, which
[its ordinary calls can notice](../docs/limits.md#small-things). That is worse than the bug, which needs a program that writes to what it has
spliced and counts on the reader seeing it. **Not tried:** a process that outlives the pager and lets referred calls through. The hook could then have them
referred too, but a later pager would have to take the listener over, and killing that process would break `vmsplice` for good.

**Checking after the punch instead** cannot mend it. The pager may then learn that a pipe has the page, but no call puts a given page back into a tmpfs file: all of them
copy. Nor does write protection keep a pipe out, as it only reads. The page would have to be unmapped from every process, with minor faults registered for it, which splits
the program's mappings. And "seen to splice" has nothing to go by here before a pipe has taken a page, which is when the race is run. These three were reasoned through, and not built.

**The cost.**

- Under the hook and `attach`, every eviction is checked. That was measured before at 1.7 times as long for a job that does nothing but evict, and not again now.
  Shared pages that were only read are migrated again, which [had cost](shared-memory.md#taking-a-page-away) about 40% more of the pager's processor time.
- Under `run`, each `vmsplice` waits for the pager and can fail with `EINTR`, and on Linux 6.12 too a container can no longer have a
  seccomp listener of its own, unless `--trust-io-uring` is given. The wait was not measured.

**Tests.** The hazards `a_pipe_sees_writes_after_vmsplice`, `cold_shared_pages_stay_in_a_pipe_that_took_them_unwritten` and
`..._that_takes_them_as_they_leave` failed on the old code, and pass under `run`. `test_splices.py` has them under `attach`, where the last is expected to
fail, and has the debugger. The review's two cases held in 10 runs of 10.

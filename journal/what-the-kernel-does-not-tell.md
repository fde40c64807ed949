# What the kernel does not tell a pager

All of these gave wrong bytes, and each has a test that failed before its fix.

## `MADV_GUARD_INSTALL`

It discards pages and sends no event. After `MADV_GUARD_REMOVE` a cold page looks as it did before,
and we filled it with its old contents. A seccomp filter refused the call, except in a running process
with neither `CAP_SYS_ADMIN` nor `no_new_privs`, which is every default Docker container. We looked
for a way to make the call right instead. These were judged by reading, not built:

| way | why not |
|---|---|
| Leave a write-protect marker for each cold page; a guard destroys it | Neither moving a page out and marking it, nor testing the mark and copying a page in, is one step. A guard can come and go in between, and read-ahead is always in between. It also adds a call to every fault. |
| The mapping's sticky `gu` flag | Only in `smaps`, only on recent kernels, and it does not say which pages. |
| A tracepoint on `madvise` | Nothing waits for it to be read, so it has the same gap, and it slows every system call on the host. |
| Have only the helper take `no_new_privs`, and spread the filter from there | The kernel spreads both, on purpose. |
| Do not page such processes | They are the ordinary case. |

So the process is given `no_new_privs`, with a warning. A `sudo` that then refuses to run says why; a
page of stale bytes does not.

### Through io_uring

`IORING_OP_MADVISE` passes no seccomp filter. `ring_advice guard` read stale bytes on its first page.

| way | why not |
|---|---|
| Markers and no read-ahead, only in processes that have a ring | A guard can still come and go between a page's move and its mark. Learning of a new ring needs the one seccomp listener that a process can have. |
| A filter on the ring or the task | Linux 7.0 and later only, and our build of 7.3 knows neither call. |
| Deny `io_uring_setup`, and do not page a process that has a ring | (chosen, with an option to lift it; `run` and the hook now [restrict rings](restricted-rings.md) instead) |
| A `perf` event on the submission's tracepoint | It sees the operation but not the advice, needs an event for each thread, and signals the parent of a young child. |
| A BPF program on that tracepoint, which sends `SIGKILL` | Built, and taken out again. |

The BPF program is in commit d1a6ef3, as `guard_trap.cc`. It worked, also in a child just forked: the
process was dying before its request had run. But a tracepoint is the whole host's, so every pager ran
code in every other process's submissions, and read the kernel's private records to do it. That is too
much to ask of an operator for a call that we know of no program making. What is left is blunt, but
it fails where it can be seen.

### A ring that cannot be seen

`attach` looked for rings among descriptors and mappings. But a thread can register its ring and keep
neither, and a guard can wait in it for any time, linked behind a timeout.

| way | why not |
|---|---|
| Deny `io_uring_enter` too | Done, for a ring that arrives later. It does not stop a request that is waiting, or a polling thread. |
| Watch for the worker thread that the advice runs on | It is made when the request's turn comes, and nothing waits for us. |
| Ask each thread whether it has ever used a ring | (chosen) |

Every submission goes through `io_uring_add_tctx_node`, which gives the thread a record that lasts until
it exits or execs, and either of those cancels its requests. `io_uring_enter` on a registered ring
answers `EINVAL` if there is no record, and `EBADF` or better if there is. A polling thread cannot be
asked, but shows in its flags. The question is put with the program's own filter suspended.

Reading the filter again showed three more ways round it, now closed: the i386 and x32 system calls,
which it let through; a process that shares the memory but not the filter; and a filter of the
program's own that refuses guards but not rings, which we took for ours.

## A program's own userfaultfd

On 6.12, `UFFDIO_UNREGISTER` does not ask whose registration it ends. A program that cleans up after a
`UFFDIO_REGISTER` that we made fail took its memory from the pager, and read zeros on the first page.
We first refused just that call, on kernels where one userfaultfd of the pager's could undo another's work.
Then we read the other ioctls for the same flaw, and found two worse ways, on 7.3 as well. Each gave zeros
to a program that did nothing wrong:

- `UFFDIO_MOVE` checks only its destination, and when told to skip holes it skips cold pages.
- Our own question, whether a range is registered, is answered for any userfaultfd. So we evicted from the
  program's own mapping if it shared a region with one of ours, and the faults went to the program.

| way | why not |
|---|---|
| Notice afterwards that the memory is no longer registered | The program has read zeros by then. |
| Ask whose a mapping is before each move and each copy | Only registering it, or a move by the helper, tells. That is one more call on the fault path, for a rare program. |
| Spare a process that cannot get a userfaultfd, as under Docker's profile | It can be sent `/dev/userfaultfd` later, and asking its filter can kill it. |
| Refuse it any userfaultfd, and do not page one that has one | (chosen) |

So every paged process has the filter, and `attach` on 6.12 pays the same `no_new_privs` as on later kernels. io_uring
is still refused only where there are guards. The helper inherits the filter, and gets its own calls through with a
fourth argument that the kernel ignores. That is no secret: a program that uses it harms only itself.

## `shmat` over cold pages

`SHM_REMAP` replaces a mapping without an event. We forgot its cold pages when we next registered something there,
and a test showed that to work. But `shmdt` sends no event either, nor does an `mremap` that grows the rest of the
old mapping back over the hole. After those three the layout is as it was, and the program read its old pages
where it should have had zeros. Nothing is left to tell by, so the filter refuses the flag.

## What `/proc` reads

`cmdline` and `environ` end at the first cold page, without an error: 67,290 bytes became 54. Those pages now stay in.
`pagemap` cannot be put right, since the mark that would make a cold page look swapped out cannot be set in the same
step as the move. A program that relies on it is known by having the file open, and is not paged.

A wrong guess: a write through `mem` holds its page by a plain reference, so we expected to lose some. 48 threads
making such writes for 20 s on three cores lost none. The writer has the address space's lock throughout, and
unregistering the staging area waits for that before we read the page.

## A page that is held, but not pinned

`UFFDIO_MOVE` refuses a pinned page, but not one with a plain reference, which is what
`iov_iter_get_pages` takes. Data that arrives after the move is lost. `spliced` shows it with a pipe
standing in for the slow server: the kernel and the program ended up with different pages. So does NFS itself: on Debian's 6.12 under
qemu, eight threads making direct reads of 1 MiB into 64 MiB, under a limit of 32, found 195 wrong pages
in 336 reads. With the remedy below they found none in 464.

| way | why not |
|---|---|
| Do not evict from a process with an `O_DIRECT` descriptor on such a file system | A read outlives its descriptor. The check costs a call for each descriptor at each eviction, and a database on NFS could never be paged. |
| `mbind`, which fails to migrate such a page | Docker's profile denies it. |
| `MADV_COLLAPSE`, which counts references | Not where huge pages are off, as Redis has them. |
| Read the count from `/proc/kcore`, or hook the function with BPF | Often not there; and a hook misses what began before it. |
| `MADV_FREE`, copy, `MADV_PAGEOUT`, and see what is left | (chosen) |

That is the test that reclaim itself applies before it drops a page, so every driver already obeys it.
Its trouble is that it destroys: reclaim could take a page between `MADV_FREE` and the copy. Copying
first would miss a read that ends in between. So the pager pins the pages meanwhile, by a
`process_vm_readv` that it stalls on a userfaultfd of its own.

It is dear, so it is done only while `/sys/class/bdi` lists a file system that is not local; that is
asked again after the move. Most hosts have some FUSE mount, but FUSE pins its clients' buffers, so
for that it is done only to a process that has the device open. `hazards write_then_read 512` under 512 MiB took 0.94 and 0.98 s without it,
and 1.65 and 1.67 s with it, on a busy machine. All of `test_hazards.py` passes under `beside_fuse`.

## Core dumps

A thread that is dumping core skips any page that a userfaultfd would have to supply.

| way | why not |
|---|---|
| Bring the pages home first | They do not fit. |
| Drop anonymous memory through `coredump_filter` | Nothing of use is left. |
| Set `RLIMIT_CORE` to forbid dumps | The program can raise it again, and the operator loses the one thing that explains a crash. |
| Trace every helper always, so that no death goes unseen | A child has no helper at first, and debuggers could no longer attach. |
| Hear of the dump from the process connector, and mend the file | (chosen) |

The notice comes just before the dump, and writing tens of MiB leaves time to seize the dumping
thread with `PTRACE_O_TRACEEXIT`. It then stops after the dump with its memory and working directory
intact, and its parent hears nothing until we let go. If we come too late, its exit status still
tells us that it dumped, and the log says what that means.

We do not work out the file's name from `core_pattern`. Each `%` becomes a wildcard, and the right
file is the one that holds the address space's random name at the right address.

A rare failure of the test, "pages are lost", turned out to be a crash in the middle of an eviction.
The pages were in staging, which we read through the helper's thread id, and the helper had died with
the rest. They are now read through a descriptor for the memory itself. A test that always crashes
while evicting failed 10 times of 12 before. It then showed a second fault, in 17 runs of 240: with the
helper dead nothing can be evicted, the dump's page cache fills the limit, and the kernel stops writing
but still says "core dumped". The pager now writes the rest. After that, 200 runs of 200 passed.

### Where the file cannot be mended

A dump into a pipe, or one that a paused pager sleeps through, had zeros, and only our log said so. Whoever opens
the core does not have that log.

| way | why not |
|---|---|
| Make the dump wait | In 6.12's `do_coredump` nothing waits that we could hold: userfaultfds are skipped, and ptrace's exit stop comes after the dump. |
| Leave the memory out, by `coredump_filter` or `MADV_DONTDUMP` | We expected that to show. gdb 13 printed zeros for a mapping that was left out, and 1, its initial value, for a global that held 5. So it makes more wrong answers. |
| `PR_SET_DUMPABLE` | `exec` resets it, which is just right. But the living process would lose its files in `/proc` to root. |
| `RLIMIT_CORE` of 1, which stops a pipe too | (chosen, where we know that mending will fail) |
| Map an empty file whose name is a warning | (chosen, for all the rest) |

No ban can cover a pause that has not happened yet without forbidding the dumps that we can mend. The warning
needs nobody to be awake: a child inherits it, `exec` drops it, and the kernel copies it into the core's list of files, which
gdb tries to open, and names when it cannot. Mending ends by overwriting it. A tool that does not look at that list shows nothing.

## A move that shrinks

On 6.12, `mremap` to a fixed place and a smaller size is reported with the old length. We moved that many
pages in the map, over whatever lay behind the destination, which then read as the tail of what had moved.
7.3 reports the new length, so it showed only when the model test was run under qemu. The tail's unmapping
follows in the same call, so such a move is now gathered with what follows it, and shortened.

## An unmapping that is undone

A failed `mmap(MAP_FIXED)` reports its range as unmapped, and we dropped the cold pages. Simply asking
whether the range is still registered is wrong three ways: `mremap` may have moved something there, a
neighbour may have grown into it without an event, or we may just have registered its successor. The
model test found the last within a second. Rules that told these apart by the layout left three ways to
zeros, and no rule can do better: a cold tail that is unmapped and grown again is, to the last bit, one that
is put back and merged. So [the thread is asked](asking-before-reading.md).

# Getting into a process, and keeping its pages right

The pager has to take pages from a program that knows nothing of it, while that program maps, unmaps
and forks. These are the decisions that correctness rests on. The figures are from small C programs
that do nothing but the call in question, on a 32-core Xeon virtual machine with Linux 7.3.

## Move first, look afterwards

Write-protecting a page, copying it and then dropping it would work on older kernels. But a drop
cannot be undone: it loses direct I/O that is still in flight, and destroys whatever has been mapped
at that address since. `UFFDIO_MOVE` refuses a pinned page, and destroys nothing.

| pages in one move | 1 | 8 | 64 | 512 |
|---|---|---|---|---|
| µs a page, no other thread running | 1.4 | 0.41 | 0.15 | 0.14 |
| µs a page, three threads running | 23 | 2.9 | 0.49 | 0.20 |

Each call interrupts every core that the program runs on, so eviction works on whole regions.

Two wrong guesses. We meant to put the staging area under a second userfaultfd, so that emptying it
would be no event; the kernel wants the destination under the same one, so it is registered for the
length of each move. And we took "present" in `PAGEMAP_SCAN` to mean "there": a page that is being
migrated counts as swapped. With memory compaction running, that lost pages within seconds. A
reviewer found it by reading; no test of ours had.

## Is this range registered?

The kernel checks only a move's destination. Moving from an unregistered mapping would leave a hole
that reads as zeros, and books of our own cannot be exact, since `mremap` grows a mapping in place
without an event. `UFFDIO_CONTINUE` makes every check and only then objects to anonymous memory, so
its error says whether a range is registered, is not, is changing, or is gone. It has no side effect.
It also lets us ask a newborn child what it has mapped.

## Events do not come in order

A thread queues its event after dropping the kernel's lock. We foresaw `munmap(X)` being heard of
after another thread's `mremap(Y, X)`, and stop all threads while such a batch is read. We judged the
same race against `fork` to be harmless, because a child could not know where a mapping had gone.
That was wrong twice: a test that looks in both places found zeros in 222 of 731 children, and the
random model, on two crowded cores, caught a thread forking straight after its own
`MREMAP_DONTUNMAP`. Now the child's own layout settles each such change.

That needs the fork to stand still after we have heard of it. A fork waits for each userfaultfd in
turn, so a second one, watching one page, makes a **doorbell**.

At first the rest was settled "by the likelier order", which we had never seen go wrong. Trying to
prove it safe, we wrote the tests that it lacked, and it failed them in every run:
`fork_during_mremap_dontunmap` gave children zeros, and `mremap_dontunmap_there_and_back` did so with
no fork at all. The second move's first event looks like the end of a plain `mremap`.

Now nothing is guessed. If the doorbell rings, the process is held *before* anything is read, so all
the calls that we then hear of are under way at once, and none has returned. `LayoutRace` asks of each
whether the child has it, and the answer is yes, no, or that the layout cannot tell. In that last case
the cold pages concerned are lost to that child: it gets `SIGBUS` if it reads what another thread was
moving as it forked. The unit test plays 20,000 such races; with only `munmap` and `mremap` as an
allocator uses them, no page is lost.

At first a `poll` before the look at the doorbell was our proof that an event had been queued before
it. But `poll` also sees faults, and a signal or our own read-ahead can withdraw one. With the pager
stalled just there, a test gave a child zeros for pages that were discarded after its fork.

So the doorbell is asked again *after* the read, and if it rings the child loses the pages. That is sound,
but the thread that the read wakes can fork before we have asked. Even at real-time priority, 6 in 44,000
children forked straight after a discard got `SIGBUS`. It takes [a proof that the call came
first](asking-before-reading.md).

On one core, a thread that moved cold memory without rest began each race as the last one let it go,
and no fault was served in 40 s. Now each race in a row keeps the process still for 200 µs longer, and the
mover is kept waiting for 300 µs while the others run. The first alone left the test at 14.5 s; with both it takes 0.5.

`madvise` is the other way round: the event comes *before* the pages go, and nothing says when they
have. Such pages are *doomed*, and not evicted until they are seen gone or the process is held still.
`MADV_GUARD_INSTALL` sends no event at all. So it is refused:
see [what the kernel does not tell](what-the-kernel-does-not-tell.md).

## What the fork wiped

`MADV_WIPEONFORK` sends no event. We read the parent's flags while the fork waited, but another thread
can change them, or move or unmap the range, after the copy. A test can make that certain by delaying
the fork at a userfaultfd of its own: all six variants then gave wrong bytes.

| way | why not |
|---|---|
| Refuse the advice, or refer it to the pager, by seccomp | TLS libraries use it, and a referral fails for ever once the pager has let go. |
| See whether the child has a page that the parent has | A mapping can be wholly cold. |
| Read the child's flags | It may have changed them by then. |
| Have ptrace stop the child | That is decided before we hear of the fork. |
| Write-protect the word in which the kernel stores the child's id, and then read its flags | (chosen) |

So a child of glibc's `fork` stops before its first instruction. Any other child used to stop at its first use
of the stack, and was believed as far as its parent's flags agreed. That was less than a proof: a child that
made the call from inline assembly, while another thread made the same change, read zeros.

Between the copy and the child's first instruction, `copy_process` takes nothing from the parent that we could
still change, except its cgroup. So such a fork's parent is now moved into a frozen cgroup of version 2 beneath
its own, the child is born there, and both are moved back once we have looked. Where that is not mounted we first
lost the pages, and so killed every child of a musl program; version 1's freezer now stands in. A fork that names its child's cgroup has that one frozen instead.

The move had costs that only ordinary programs showed. On version 2, a listing of the container's cgroups could miss
the parent on its way down. The census then forgot it, and never watched its new mappings; `attach` could have taken
the container for empty. So a listing now includes whoever has moved meanwhile. A process whose first thread has
exited is in no nursery's `cgroup.procs`, and was left there, after a second's wait for each fork. And a thread of
glibc's that waited in `posix_spawn` passed for a bare fork, until we read the flags of its `clone3`.

A raw fork, exit and wait, with half of 200 MiB out, went from 3.1 to 5.0 ms with one thread, and from 5.5 to 6.1 ms
with nine (medians of 40, one run each, on a busy machine). We had expected 20 ms, for the kernel's lock on
migration. The parent's `smaps` is no longer read, which pays for part of it.

| way | why not |
|---|---|
| Freeze the whole container | It interrupts every process's calls for each fork of a musl program. |
| Believe a parent that has only one thread | The other may have made its change and exited. |
| Refuse `MADV_KEEPONFORK`, so that flags change one way only | A TLS library's wiped page would still be in doubt, and the child would die of it. |
| A write-protect marker for each cold page, which a wiped mapping does not inherit | One more call for each run evicted, and it is refused during just the fork that matters. |
| Lose the pages if the child has made any call, which `rcx` shows | musl before 1.2.4 calls `gettid` there. |
| Split the child's mapping, and see whether the halves merge again: a wiped one has no `anon_vma` | A mapping of one page, which is the usual case, cannot be split. |

With glibc, the parent does not wait while `smaps` is read; the child does. The price is that all watched memory
is registered for write-protection, which costs nothing until it is used.

## Who holds the userfaultfd

| holder | not enough, because |
|---|---|
| the pager | it can be killed |
| and a helper in each process | a child has none for its first milliseconds |
| and a guardian that shares the pager's descriptor table | `pkill -9 -f spillway` takes both, and a young child read zeros |
| and an io_uring that the process maps, with the userfaultfds registered as its files | (chosen) |

A ring cannot be passed over a socket, so at first the helper made it. That left out every program
with a seccomp filter, which might kill it for asking, and so every Docker container: with both
killed, a young child read zeros in each run of the test that we then wrote.

| way to cover those | why not |
|---|---|
| The parent's helper holds the child's userfaultfd, or a socket with it in flight | The parent may exit at once, as a daemon does. |
| Keep the child stopped until it has a helper | ptrace decides whether to follow a fork before we hear of it. |
| Poison the child's cold pages | They would raise `SIGBUS` while the pager lives, too. |
| `PTRACE_O_SUSPEND_SECCOMP` | It gives a working ring to a program that was denied one. |
| The pager makes the ring, and hands it over as the answer to a seccomp notification | (chosen) |

The filter that asks is the helper's alone, and the ring is restricted so that it can submit nothing.
A host that denies io_uring even to root is refused before anything starts. There is one ring for a
container, with room for every descriptor; the old one had silently stopped at 500 relatives.

## One process, two address spaces

One or two runs in a hundred of the `pool` workload at 2x lost a worker, to `free(): invalid pointer`
or a segmentation fault. We suspected the move, the staging area and the order of fork
events; checks on each stayed silent while workers died.

The pager learns the child's second userfaultfd by answering the doorbell, which also lets the child
run, and lists the child's space only afterwards. If that thread was preempted in between, the census
found a process with no known name and made it a second space. That one evicted pages whose faults
went to the first, which filled them with zeros. With a pause of 30 ms put into the gap, two runs
of seven lost a worker and the other five had not ended after 25 s; with the fix and the same pause,
ten of ten were right, in 7 or 8 s.

Listing the space earlier would not have been enough, since at the limit there may be no memory for
the name. So adoption asks the kernel: a process whose name page some userfaultfd already watches
waits to be recognised, and never gets new ties. The test preloads a library into the pager that
widens the gap to 200 ms; without the fix it failed six times in six.

## A thread, not a process

A helper that shared only the memory would be invisible to `unshare` and to seccomp's `TSYNC`. But it
would keep the old memory alive after an `exec`, show up in `wait`, and be counted twice by anything
that adds up resident sizes. A thread dies at the right moments by itself.

`TSYNC` would also work if the helper had no filter of its own. But then a program that confined itself after adoption
could make any call through the helper, whose list it can write. A visible error is the lesser harm.

## Telling that a page is unchanged

Write-protection would cost a fault for each page that is written. A fingerprint costs 0.5 µs on the
way in and again on the way out, and has no race. XXH3 would take a third of that, but by our reading
its inner loop lets two opposite changes in one page cancel about once in 2^32, which a fleet would
meet. A universal hash under a secret key has a proven bound.

Without VPCLMULQDQ the hash used the narrow carry-less instruction, which some virtual processors hide and
qemu emulates bit by bit. There it now multiplies integers, which on a Xeon takes 0.33 µs a page against 0.27.
The wide instruction takes 0.13.

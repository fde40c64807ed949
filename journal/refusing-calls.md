# Ending the pager's silent wrong bytes by refusing

**The problem.** Bugs 311, 98, 27, 124 and 170 gave a program wrong bytes with no sign, and each had a test that was expected to fail. Their files
say that no fix is possible, but mean none that a program could not notice. A visible failure is allowed, and a wrong byte is not. The kernel's swap is
to replace the pager, so the aim was the shortest fix, with no new machinery.

| bug | chosen | not chosen |
|---|---|---|
| [311](bug-311-outlasting-calls-wrote-to-read-only-memory.md) | Private memory that is not writable stays resident. | Changing no protection at all. Writable, executable memory is a JIT's code and all of Valgrind's heap, and taking `PROT_EXEC` from a stopped process lets nothing succeed that should fail. So that still leaves. |
| [98](bug-98-killed-sharer.md) | `clone` fails for `CLONE_VM` without `CLONE_THREAD`, `CLONE_VFORK` or `CLONE_UNTRACED`; `clone3` is missing. | Refusing `CLONE_UNTRACED` too: the leak check of every program built with AddressSanitizer needs it, and `vfork` leaves the same gap anyway. Refusing `MREMAP_FIXED` and `MREMAP_DONTUNMAP`: a filter cannot tell a sharer from any other process. |
| [170](bug-170-recvmmsg-left-a-gap.md) | `recvmmsg(MSG_WAITALL)` of several records fails. | Refusing it for one record too. That is completed rightly, and the pager's own completion is such a call. |
| [27](bug-27-pipes-missed-writes.md) | `vmsplice` is missing wherever it cannot be referred. A page that waits for a stopped helper waits on. | Refusing it under `run` too. It is right there, and it is the tests' only stand-in for NFS's plain references. |
| [124](bug-124-enlarged-pipe-missed-writes.md) | A `vmsplice` that names more anonymous shared memory than `fs.pipe-max-size` fails; all that any other names stays. | Refusing `F_SETPIPE_SZ` above that. A reader outside the container could still enlarge the pipe, so the search for orphaned pages, and its gap, would have stayed. |

**Deleted:** `OrphanedPages` and the bars on writing, the look at each punched frame, the question to a pipe about its size, and the list of the buffers that calls are using.

The filter has a new signature, so a process that an older pager has let go of is given the new filter as well.

## Wrong guesses

That a container whose read-only memory outgrows its limit would simply be killed. With 96 MiB under a limit of 64, it was still crawling after 90 s: its last few writable pages left and came back, which passed for progress.
Three changes did not end that within 45 s: counting such memory as unpageable, letting no small eviction end a starvation, and declaring one regardless of progress. What did is to evict nothing once
unwritable memory is over a quarter of the limit and under 4 MiB can be paged. The kill then came after 25, 29 and 35 s on crowded cores, and in a fourth run not within 45 s.

That refusing `vmsplice` under `attach` would end bug 27 by itself. A process gets the filter only when it nears its limit, and a pipe can hold its pages from before then. So `attach` still checks
every page, and the copy that a waiting thread got after 3 s had to go. The price is that the hang of [bug 44](bug-44-debugger-deadlock.md) can now come under `attach`. The hook sets its filter before the
program begins, so where a listener proves that it did, it no longer checks every page.

## What is left

- 98, for a child of `vfork` or a `CLONE_UNTRACED` sharer that is killed inside `mremap`. Three tests in `test_open_layouts.py` are still expected to fail, with that flag.
- 170, by reading, for a call that is made under `attach` before the process has the filter.

## The cost

Promise B7, that a program runs unchanged, is broken for more programs: those that make a refused call and have no fallback, and those that fill their limit with memory that they have written
and then made read-only. Each gets an error, or a kill with a message. Nothing was timed.

## Tests

[The list of changed tests](test-changes.md#with-the-refusals) has them. Thirteen cases were run against the program from before this change, and all failed, seven of them on wrong bytes, a short record or lost pages.

Before the change to eviction, 835 of the pager's tests ran four at a time on three crowded cores: 750 passed, 80 failed as expected, and five failed. Two of those came of how they were started (`nohup`; no `unit_tests`).
Two runs of DuckDB under a total, and the kill for a private file that outgrows the limit, missed their 120 s. Two at a time, they took 74 to 83 s, and DuckDB took 74.1 s on the old program beside 74.6 s on the new.
The private file crawls as read-only memory did, and that was left alone.

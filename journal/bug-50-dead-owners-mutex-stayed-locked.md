# Bug 50: a dead owner's robust mutex stayed locked, and an exit word was never cleared

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**Cause.** A userfaultfd refuses the faults of an exiting thread, so the words that it writes must be in. The pager listed them and then moved pages while
the program ran on, so a thread could lock a mutex in between and exit before it was back. The list could be 10 ms old. In shared memory,
write protection did the same. And the exit word of a thread that glibc had not made was not on the list at all.

**Fix.**

- The list is made afresh before and after each move, and what has been taken by mistake is fetched back with the process stopped.
- Once a robust mutex has been seen held in the container, each move is made with its process stopped, which leaves no window. The same goes
  for the write protection of a shared object in which one has been seen, unless all the process's threads sleep in calls.
- A thread without a record is asked for its word, once, with `PR_GET_TID_ADDRESS`. At first that waited until it had been seen twice, so brief threads always
  escaped. Now, once one such word has been seen in the heap, every new thread is asked during the stop before each move.
- What the pager puts off while pages are leaving, it makes up for 100 ms after the last (`LastSurveys`).

**What is left.** The container's first robust mutex, if it is locked and its owner dies within one move. A word that is named by
`set_tid_address` after the thread has been asked, or in a thread of glibc's; or that is cold when it is named, if no page leaves afterwards.

**Ways to end it all, and why we took none.** Two were built: see [below](#two-more-attempts). The others were reasoned about.

| | |
|---|---|
| Refer `exit` to the pager | It does not cover a kill, nor `attach`. A referred call can fail with `EINTR` ([bug 43](bug-43-priority-inheriting-mutex-aborted.md)), and fails for good without a pager. |
| Do afterwards what the kernel could not | It forgets a dead thread's word and list, and tells nobody of the failure. To find them by their contents would be to write into a program on a guess. |
| Stop every process for every batch | It closes the gap of the first. But every program would then meet what a stop can do to a call hundreds of times a second. |
| Ask glibc's threads for their words too | A stop and a borrowed thread for each thread of every program, for a call that already breaks `pthread_join`. It could be made again at any time. |
| Read each thread's word with an eBPF iterator | It needs no stop, and would find a word that is named late. But the pager would load code into the kernel, and still need today's way where that is refused. |

**Cost.** Two reads of memory for each thread, twice for each batch. A container with robust mutexes has a ptrace stop for each batch, which also wakes
its sleeping threads. A program with 1,000 of those, which writes 256 MiB three times under a limit of 160, took 10.0 s without a robust mutex and 23.5 s with one on 233727e.
The stops of the evicting threads now overlap, and it took 10.0 and 14.8 s; one run each, on a busy machine. With no other thread it takes 2 to 4 s either way.
A runtime such as Go's is stopped once for each thread that it starts while it is paged.

**Tests.** The hazards `exit_word_of_a_bare_thread_is_cleared` and `*robust_mutexes_are_marked_though_their_owners_die_during_evictions`.
They fail on b583d3d, the one for shared memory in 1 of 4 runs. `exit_words_of_brief_bare_threads_are_cleared` failed on 233727e, and now passed 25 times on crowded cores.
In `test_cold_words.py`, `thread_of_glibc_names_another_exit_word` and `first_robust_mutexes_are_locked_and_left_within_one_move` are expected to fail.

## Two more attempts

Each was a change of a few lines, run on four crowded cores. Neither was kept.

**Stopping every process for every batch, from the start.** The test of [bug 97](bug-97-join-of-a-brief-thread-hung.md) then passed. The three with a word that is cold when it is named, or that is named late, failed as before.
Of the first 177 hazards and scenes, two failed, since the page of a futex that they need cold was kept in. A program with 200 sleeping threads took 4.7 s for 2.0 (one run each). An ordinary one with two threads was found traced in 84 of 400 looks while
it paged, and in none before. A debugger cannot attach then, and all else that a stop can do would come to every program, to spare a few their first milliseconds of such use.

**Asking glibc's threads for their words too, twice a second.** `thread_of_glibc_names_another_exit_word` then passed. But a thread must leave its call to answer, and four tests
failed that passed without it; in one, a waiting `read` or `epoll_wait` went on with the file that had got its descriptor's number. That was with [stops that left threads in their calls](bug-77-rest-of-a-write-went-to-another-file.md#the-attempt-that-was-undone), which have since been undone,
with those tests. So it was tried again, with today's stops. The test passed 2 runs of 2. But in an ordinary Python program with ten threads, which paged for 10 s, a sleeping thread was woken 106 and 103 times, and without the asking never.
Every paged program would meet what a stop can do, for the sake of a call that breaks `pthread_join` anyway. And a word that is named between two questions would still be missed.

## Why no fix is possible for a word that is cold when `clone` names it

`clone` and `set_tid_address` only store the word's address, so nothing faults, and the thread can exit in its next call. `handle_userfault` then fails the write before it queues a message,
since the thread is `PF_EXITING`, and `mm_release` ignores that and forgets the address. Only holding the call could bring the page in first, and
[every way to hold one](bug-43-priority-inheriting-mutex-aborted.md#why-no-fix-is-possible-for-a-word-that-its-caller-has-not-touched) breaks other programs. No filter sees the flags of `clone3`, so every thread's start could then
fail with `EINTR`. Only `set_tid_address` could be referred, under `run`, at the price that every `exec` waits for the pager. That and the eBPF iterator are the fixes that are left to try, for a word that is named late.

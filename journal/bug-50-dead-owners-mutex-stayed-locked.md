# Bug 50: a dead owner's robust mutex stayed locked, and an exit word was never cleared

Status: partly fixed. Found by: an outside review of b583d3d.

**Cause.** An exiting thread waits for no pager, so the words that it writes must be in. The pager listed them and then moved pages while
the program ran on, so a thread could lock a mutex in between and exit before it was back. The list could be 10 ms old. In shared memory,
write protection did the same. And the exit word of a thread that glibc had not made was not on the list at all.

**Fix.**

- The list is made afresh before and after each move, and what has been taken by mistake is fetched back with the process stopped.
- Once a robust mutex has been seen held in the container, each move is made with its process stopped, which leaves no window. The same goes
  for the write protection of a shared object in which one has been seen, unless all the process's threads sleep in calls.
- A thread without a record is asked for its word, once, with `PR_GET_TID_ADDRESS`.

**What is left.** The container's first robust mutex, if it is locked and its owner dies within one move. A word that is named by
`set_tid_address` after the thread has been asked, or in a thread of glibc's. Referring `exit` to the pager would not cover a process that is
killed, and a referred call can fail with `EINTR` ([bug 43](bug-43-priority-inheriting-mutex-aborted.md)), which `exit_group` must not.

**Cost.** Two reads of memory for each thread, twice for each batch. A container with robust mutexes has a ptrace stop for each batch, which also wakes
its sleeping threads. Both are unmeasured. A runtime such as Go's is stopped once for each thread that it starts while it is paged.

**Tests.** The hazards `exit_word_of_a_bare_thread_is_cleared` and `*robust_mutexes_are_marked_though_their_owners_die_during_evictions`.
They fail on b583d3d, the one for shared memory in 1 of 4 runs. `thread_of_glibc_names_another_exit_word` in `test_open_bugs.py` is expected to fail.

The review's three cases held twice, with donors that write behind.

# Bug 43: glibc aborted a thread that waited for a priority-inheriting mutex

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an outside review of b583d3d.

**Cause.** `FUTEX_LOCK_PI`, its kin and `FUTEX_WAKE_OP` fault their word in by `fixup_user_fault`, in a way that allows no retry, and a userfaultfd refuses
such a fault. So they give `EFAULT` if the word is out. A mutex went cold while a thread slept on it, and a stop or a signal then made the wait start again.

**Fix.**

- Around each reclaim, and once more after the last, the pager looks at what the threads sleep in (`AwaitedMutexes`), keeps those pages in for 30 s, and
  fetches back one that has left already. A wait that its own stop has interrupted reads its word first, in a way that does wait.
- That alone was not enough for a program with many mutexes, each awaited only briefly. So once one wait has been seen in the container, each move is made with the
  process stopped. A page then stays if a thread waits for a word in it, is in the handler of a signal that interrupted such a wait, or was running and has
  in a register the address of what could be such a word, as it must on its way to the call. Write protection of shared memory is treated alike.

**What is left.** A call on a word that its caller has not touched. The container's first waits, until one has been seen. A handler that is more than 16 KiB deep,
and a thread that gets no processor to stop on for 50 ms, if no look has seen their wait.

**Cost.** One read of `/proc` for each thread, held to about a twentieth of the time of eviction, but made for every batch of shared pages. A container with such waits has a
ptrace stop for each batch, and reads of each thread's call and stack. Unmeasured.

**Tests.** The hazards `a_wait_for_a_priority_inheriting_mutex_*`; on b583d3d they aborted in 3 and 1 of 4 runs. The two `brief_waits_for_priority_inheriting_mutexes_*`
aborted on 233727e, and now passed 25 times each on crowded cores. `test_cold_words.py` has an expected failure for the untouched word, the first waits and the deep handler; the thread that gets no processor has none. The review's case with bare calls still fails. Its case with a waiter held.

## Why no fix is possible for a word that its caller has not touched

The kernel's `fault_in_user_writeable` calls `fixup_user_fault` without `FAULT_FLAG_ALLOW_RETRY`, and `handle_userfault` fails any such fault before it queues a message. So the pager hears
nothing, and the call has returned `EFAULT`. Any writable address can be named at any moment, so no choice of pages to keep is enough. The call itself would have to be held on its way in, and there are three ways to hold one:

| | |
|---|---|
| A seccomp listener | Tried. A referred call fails with `EINTR` if a handler without `SA_RESTART` runs before it is answered. `FUTEX_LOCK_PI` never does that, so glibc takes it for success. With a listener that let every call through and a hundred signals a second, two threads owned one mutex within 40 ms. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` does not cover the time before the listener has read the call. |
| `SIGSYS`, by seccomp or user dispatch | It kills a thread that blocks that signal, and takes the handler from the program. |
| A tracer for every thread's whole life | No debugger could attach, and signals that the program ignores would interrupt its calls. |

Each breaks programs that work today, so for this part no fix is left to try. For the container's first waits we [tried stopping every process for every batch](bug-50-dead-owners-mutex-stayed-locked.md#two-more-attempts), and did not keep it.

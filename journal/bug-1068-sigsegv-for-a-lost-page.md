# Bug 1068: under the swap engine, a lost page can give `SIGSEGV` in place of `SIGBUS`

Status: open. Found by: a check of programs whose pages are lost.

**How it shows.** A stopped program is paged out whole, and every copy is lost. When it continues, it ends with status 139. With `GLIBC_TUNABLES=glibc.pthread.rseq=0` it gets `SIGBUS`. No wrong byte is read.

**Cause.** The kernel sends `SIGSEGV` when it cannot write a thread's rseq area.

**Tried.** Sending `SIGBUS` first, as the server could before it fails the read. With the thread waiting in `__rseq_handle_notify_resume` and `SIGBUS` pending, the program
still ended with 139, on Linux 6.12. The kernel delivers a fault's signal before one that was sent, and lets no process send another a fault's.

**Why no fix is possible.** The server can only answer the read or fail it, and the kernel chooses the signal. No call locks a page of another process in memory.
Turning rseq off through the environment would change what programs run, and reach only glibc under `run`.

**Test.** `test_one_that_has_lost_every_page_gets_sigbus` in `promises/test_swap_guests`: an expected failure, and its control.

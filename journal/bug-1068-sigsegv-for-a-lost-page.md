# Bug 1068: under the swap engine, a lost page can give `SIGSEGV` in place of `SIGBUS`

Status: open. Found by: a check of programs whose pages are lost.

**How it shows.** A stopped program is paged out whole, and every copy is lost. When it continues, it ends with status 139. With `GLIBC_TUNABLES=glibc.pthread.rseq=0` it gets `SIGBUS`. No wrong byte is read.

**Cause.** The kernel sends `SIGSEGV` when it cannot write a thread's rseq area.

**Why it is not fixed.** The server can only fail the read, and the kernel chooses the signal.

**Test.** `test_one_that_has_lost_every_page_gets_sigbus` in `promises/test_swap_guests`: an expected failure, and its control.

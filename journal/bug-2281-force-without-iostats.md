# Bug 2281: without `iostats`, `swap off --force` never gave up

Status: fixed. Found by: an independent check of the fix of [bug 2004](bug-2004-forced-swap-off.md), which caused it.

**How it showed.** With dead donors and `queue/iostats` at 0, it failed after 120 s.

**Cause.** Time counted only while the kernel showed requests in flight, and it does not count those then.

**Fix.** It also counts while the server says that pages are out of reach. To turn `iostats` on could freeze the queue.

**Cost.** Without `iostats`, reads of shared pages are no sign of progress, so a very slow `swap off` fails after 120 s. It gives up no page that is within reach.

**Test.** `pages_that_nobody_has_are_given_up` in `tests/swap/giving_up.sh`.

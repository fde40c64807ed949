# Bug 2262: joined pages rested in the swap cache, and io_uring refused small buffers

Status: fixed for a job that has stopped growing. Found by: an independent check of the fix of [bug 2014](bug-2014-joins-make-io-uring-refuse-buffers.md).

**How it showed.** A job of 1,620 MiB under a limit of 1,500 rested for 15 s, and then got `ENOMEM` for 3.2 MiB of buffers, one in each region.

**Cause.** The headroom is written pages that the kernel frees only when it wants room. They were unmapped, so nothing split them, and the registration mapped and pinned them in one call.

**Fix.** Once the pressure has ended, such a page is mapped by reading one byte, split, and paged out again. A job that registers buffers in regions that are just leaving can still be refused. Only making no joins would end that.

**Cost.** One look at each region that has left joined. If the kernel gives up a page's slot as it is mapped, it is written once more.

**Test.** `swap/test_policy_rules`: `a_written_page_that_nobody_frees_is_split`, and `EvictionTest.SoIsOneThatHasBeenWrittenOnceThePressureEnds`.

# Bugs 360 and 444: on a kernel that cannot be swept, dead pages leave late

Status: partly fixed. Found by: trying the sweep on the development machine, and the checks of the promises.

**How it showed.** An ended container's pages stayed on donors for over 30 s, and until the next one ended if the agent had been away.

**Cause.** Only [a renewal](renewing-areas.md) frees them there, and only an end that the agent saw started one.

**Fix.** The agent notes which containers run, so the next one can tell that some have gone. Whatever it misses is freed when paging comes to rest
([bug 840](bug-840-own-dead-pages-fill-the-pool.md)). A renewal begins with the fullest areas, so that one which follows an interrupted one takes the other half first.

**Cost.** With the fixes of bugs 460 and 363, a guest of one processor was rid of the pages after 58 s, and without them after 49. One run each.

**What is left.** A renewal moves every live page, so it takes over 30 s beside a gigabyte of them, or beside less on a starved host (444). No fix is known that does without the kernel's
tables: the server cannot tell a dead page from a live one, and [the other ways to learn that](sweep.md#how-to-learn-that-a-slot-is-free) miss live pages.

**Test.** `test_the_next_agent_frees_the_pages_of_a_container_that_ended_meanwhile`. `test_dead_pages_leave_a_slow_host_within_30_seconds` is expected to fail.

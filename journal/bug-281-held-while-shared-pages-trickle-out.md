# Bug 281: a job whose limit was mostly page tables stood still for half a minute

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**How it shows.** Under a limit of 64M, a process has 30 children, each with 1.7 MiB of page tables. They are stopped, with a warning, for up to 30 s. Then the job goes on, and ends well in every run seen.

**Cause.** The throttle lasts until most of the reserve is free, or nothing more can leave. With 50 MiB of the kernel's in the limit, nearly every page must go first, and one that 30 processes share takes 30 evictions.
Each of those counts as progress.

**What was tried.** Giving up the reserve as soon as it could not be had even if every page left. The tester's case then took 9 to 14 s in 8 runs, against 7 to 34 s. But with a little less of the kernel's memory it
still took 32 s against 36, so that was not kept. Nor was a reserve that shrinks with the kernel's memory, which would also make a kill in a burst more likely: on crowded cores it took 12 to 38 s in four runs,
against 15 to 38 s. Left to try is evicting a shared page from all its processes at once.

**Test.** `test_a_job_goes_on_though_page_tables_take_most_of_its_limit`, which is expected to time out.

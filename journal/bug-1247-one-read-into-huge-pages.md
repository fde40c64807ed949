# Bug 1247: on cgroup v2, large reads into huge pages take a job far past its limit

Status: open. Found by: an independent check of the fixes to the adviser.

**How it shows.** Six `dd bs=90M` under a limit of 16 MiB peak at 125 to 253 MB, while the agent runs and swap has room. With small pages the peak is 16 MB. Each thread is said to pass the limit by one huge page at most.

**Cause.** Only `memory.high` holds the container. Under the kernel's default `defrag`, a fault for a huge page may not reclaim, so it is throttled only when its system call returns.

**An attempt, not kept.** With `defrag` at `always`, six jobs peaked at 14 to 19 MiB, against 33 to 102. But that setting is the whole host's. With memory in fragments, a program that was not paged then
stalled for compaction 32 and 60 times in one read of 400 MiB, against never. The guest's times did not show what that costs. No cgroup has such a setting, so it is left to the operator.

**Test.** `swap/test_one_read_into_huge_pages`, an expected failure. One reader passes the limit more surely than six: it showed in the first round of both runs, and with small pages in none of five.

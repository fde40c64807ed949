# Bug 1247: on cgroup v2, large reads into huge pages take a job far past its limit

Status: open; no fix has been tried. Found by: an independent check of the fixes to the adviser.

**How it shows.** Six `dd bs=90M` under a limit of 16 MiB peak at 125 to 253 MB, while the agent runs and swap has room. With small pages the peak is 16 MB. Each thread is said to pass the limit by one huge page at most.

**Likely cause.** Only `memory.high` holds the container. A fault for a huge page may not reclaim, so it is throttled only when its system call returns.

**Test.** `swap/test_one_read_into_huge_pages`, an expected failure. It does not always show the bug: four later runs peaked at 29 to 39 MiB, and it needs over 40.

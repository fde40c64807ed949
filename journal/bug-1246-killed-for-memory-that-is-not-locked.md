# Bug 1246: a job with huge pages is killed for locked memory that it does not have

Status: fixed. Found by: an independent check of the fixes to the adviser.

**How it showed.** Six `dd bs=90M` run under a limit of 16 MiB and a total of 600, on cgroup v2, with transparent huge pages. `swap_size` is 64 MiB, so the job should wait.
In about half of the rounds it is killed within seconds, for memory that "cannot be paged". That breaks B4 and B7. It was not seen with small pages, or with 1 GiB of swap.

**Likely cause.** Once a container has been stuck for a second, a single reading with few pages on the kernel's lists is enough for that verdict. Pages that reclaim has taken off them are
not counted: shortly before one kill, 37 MB of 85 were on no list.

**Fix.** The verdict also needs the kernel's own counts to show locked or kernel memory in over half of the limit.

**Test.** `swap/test_huge_readers`.

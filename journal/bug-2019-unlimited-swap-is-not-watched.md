# Bug 2019: a container with unlimited swap was paged, but never seen

Status: fixed, but for the case below. Found by: an independent check after public reports.

**How it showed.** It had no margin and was not in the status, and the kernel killed it 4 MiB over its limit.

**Cause.** The agent took up an allowance with no end only beneath `attach_under`.

**Fix.** It takes up any cgroup that has a limit and processes of its own and can reach swap, but its own. A second check (2265) showed the kill again with the processes in an inner cgroup, so such a one is taken up too. If an inner cgroup has a limit or a ban on swap, the outer cannot be told from a pod, and still needs an allowance with an end.

**Cost.** Such a container starts to page at 15/16 of its limit, as all others do.

**Test.** `test_allowances`: `container_with_unlimited_swap_is_watched`.

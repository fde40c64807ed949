# Bug 2036: read-ahead ignored `cpuset.mems`

Status: fixed. Found by: an independent check after public reports.

**How it showed.** Pages of a container that was kept to one NUMA node came back on another.

**Cause.** The kernel places a page from swap by the policy of the thread that asks for it.

**Fix.** Before each fetch that thread binds itself to the process's `Mems_allowed`, and fetches nothing if it cannot. A policy that a thread has set for itself shows only in `numa_maps`, which walks the page tables, and is not followed.

**Cost.** A reading of `/proc/PID/status` for each 256 KiB, on hosts with several nodes.

**Test.** `swap/test_policy_rules`: `fetched_pages_keep_to_the_cpuset`.

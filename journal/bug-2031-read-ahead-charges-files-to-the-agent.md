# Bug 2031: read-ahead of a mapped file was charged to the agent

Status: fixed. Found by: an independent check against the kernel.

**How it showed.** A container with a limit of 80 MiB had 196 resident, and the agent was charged for 128.

**Cause.** Any file passed for shared memory. In the mapping of an ordinary file `MADV_WILLNEED` reads in the caller's name.

**Fix.** A fetch is cut to the mappings with no file, or, if the faulted page is shared memory, to those of its file system.

**Cost.** The mappings of a process that faults are read once a second, and sooner if a fault disagrees with them, in at most a tenth of the time.

**Test.** `swap/test_policy_rules`: `a_mapped_file_is_not_fetched`, and two checks of memory that lies beside a file.

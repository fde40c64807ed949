# Bug 152: a program that had reached its own `RLIMIT_DATA` or `RLIMIT_AS` hung

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**How it showed.** A program allocated until `malloc` failed, and then used what it had. It stood still at the container's limit, with no line that named the cause.

**Cause.** The helper's mappings counted against both limits. It could not be injected, or could not make its staging area writable, and the `ENOMEM` was taken for a passing one.

**Fix.** They are mapped as a stack, which `RLIMIT_DATA` does not count. `RLIMIT_AS` is raised while the stopped process gets its helper, if need be, and is then put back.

**What is left.** Raising a hard limit needs `CAP_SYS_RESOURCE`. Without that the process is not paged, the log says why, and the container is killed if it fills its limit. And the helper takes 16 MiB of the program's `RLIMIT_AS`.

**Cost.** `VmStk` includes the helper's 16 MiB.

**Tests.** The hazards `the_limit_on_data_is_used_up` and `the_limit_on_address_space_is_used_up` fail on 233727e, and pass. The second has a soft limit; raising a hard one was not run.
`test_a_process_may_use_up_a_hard_limit_on_its_address_space` is expected to fail. Of the tester's cases, the two with `RLIMIT_DATA` held, and the one with a hard `RLIMIT_AS` was killed with that message.

## Why no fix is possible

Pages can leave only into another mapping of the same process, and at the limit there is none to be had. In a small program that had used up a hard limit, one more page was refused with `ENOMEM` to `mmap` with `PROT_NONE`, to `MAP_GROWSDOWN`,
to `mremap(MREMAP_DONTUNMAP)`, to `brk` and to `shmat`, and raising the limit with `EPERM`. So either the program has the last of its address space, or the helper has. Mapping the helper as each process starts would only choose the other loser:
every program with such a limit, paged or not, would run out 16 MiB sooner. No other fix is left to try.

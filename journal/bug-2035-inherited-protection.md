# Bug 2035: the policy paged out what an ancestor's `memory.min` protects

Status: fixed. Found by: two independent checks.

**How it showed.** A service in a protected slice of a container lost 6 to 12 of its 36 MiB to swap.

**Cause.** Only each cgroup's own settings were read. With `memory_recursiveprot`, as under systemd, protection covers the subtree.

**Fix.** All that is beneath a protected inner cgroup, or one with a ban on swap, is left to the kernel.

**Cost.** Such memory gets no policy.

**Test.** `swap/test_policy_rules`: `an_ancestors_protection_holds`.

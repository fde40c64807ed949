# Bug 299: under `attach_under`, containers in a user's limited slice were killed at their limits

Status: fixed. Found by: an independent tester, attacking the fix of bug 273, which caused it.

**Cause.** That fix took a cgroup with a limit that root had given to another user for a container. A user's slice with rootless containers in it looks the same.
The slice got the one pager, and the containers in it, with their lower limits, got none.

**Fix.** The rule is gone: who owns a cgroup no longer counts.

**Cost.** Part of bug 273 is open again: a user's container that has no cgroup namespace, or nests them, can get several pagers.

**Tests.** `test_a_users_slice_is_not_a_container`, seen to fail without the fix and to pass with it, on cgroup v1.

# Bug 334: a container that moved into a cgroup of its own had its slice taken for a container

Status: fixed. Found by: an independent tester, attacking the fix of [bug 300](bug-300-a-container-whose-cgroups-have-no-limit.md), which caused it.

**How it showed.** In a slice with a limit, a container with none moved into `init.scope`. The slice got the pager, and a later container in it got none and was killed at its own limit.

**Cause.** The agent listed the process in one cgroup, and a moment later asked how deep it was in its namespace. It had moved in between, so the namespace's root seemed a level higher.

**Fix.** Where that root lies is worked out from the agent's own cgroup, which does not move, as it is named in the two namespaces. The process counts only if one look shows it in the cgroup where it was listed.

**Cost.** None known.

**Test.** `test_a_container_that_moves_about_does_not_make_its_slice_a_container` fails without the fix.

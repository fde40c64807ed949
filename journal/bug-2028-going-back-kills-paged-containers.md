# Bug 2028: going back to 2642cefe gets paged containers killed

Status: open. Found by: an independent check of the operator's tools.

**How it shows.** A container has opted in by its allowance, and the earlier agent is started. It closes swap above that container, which is killed when it next grows. Under `attach_under` it is taken on, and lives. Going back to 91c9fce4 is not affected.

**Cause.** That release closes every cgroup that lacks its own record, and the swap's settings kept their version when the records were given up.

**Considered,** by reading both releases. None was built.

- A new version of the swap's settings. 91c9fce4 would then refuse a running swap too, and neither could turn it off.
- Writing the old record beside each label. Both later releases take that for a container to migrate, and the earlier one would rewrite the owner's limit.
- A refusal by the package. When its `prerm` fails, dpkg runs the incoming package's in its place, which agrees. And all these packages have one version.

The manual now says to end paged containers and turn swap off first.

**Test.** `test_a_job_keeps_its_terms[going_back]` in `tests/swap/test_earlier_release.py`, an expected failure.

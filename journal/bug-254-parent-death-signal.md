# Bug 254: the signal for a parent's death came twice, or only while the parent still seemed alive

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**How it shows.** A child has asked for `PR_SET_PDEATHSIG`, and its paged parent of one thread exits. In about three deaths of four the signal comes while `getppid()` is unchanged. It then comes again, unless the
parent was root: a child that takes the first for a mere thread's exit then never notices.

**Cause.** The kernel gives a dying thread's children to any other that has not begun to exit, here the helper, and signals them at each such step, with that thread's credentials. So it does in any
program of several threads. But a helper that was made by root is another user, and may signal nobody.

**What was tried.** It is a race between two exits. A program with an idle second thread, and without Spillway, died 100 times in each of these ways, on Linux 7.3:

| The second thread is | Signalled twice |
|---|---|
| an ordinary one | 44 |
| on the first one's processor | 81 |
| real-time | 3 |
| both | 0 |
| a process of its own that shares the memory | 0 |

Real-time priority only makes it rarer, unless the program is pinned too, and a program can take its helper over, so it would gain that priority. `CAP_KILL` would bring the lost second signal, but
`drop_privileges_while_paging` forbids the helper any capability. The pager could send that signal, but cannot tell whether the helper had inherited the child, so it would come twice every time.

## Why no fix is possible

Not while the helper is a thread: `exit_group` kills both at once, does not wait for the other, and `find_new_reaper()` has no way to leave one out. Left to try is the last row, which would mend
[bug 255](bug-255-priority-of-a-group.md) too. But such a helper would be somebody's child, and would outlive an exit or `exec`, on which much of the pager relies. It was not built.

**Test.** `test_a_child_hears_of_its_parents_death` in `test_foreign_helper.py` is expected to fail.

# Bug 18: the helper opened a privileged process to its user

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A service with an ambient capability could be read and written by any process of its user, through
`/proc/PID/task/HELPER/mem`.

**Cause.** The helper gave up its capabilities even where it could not change its user, and the kernel judges each thread by its own.

**Fix.** It gives them up only once it has become a user that nobody has. Otherwise it keeps them. Its filter now also refuses
`madvise` from `MADV_HWPOISON` up, the only call that it had left in which a capability counts.

**Cost.** None.

**Test.** `test_the_helper_lets_nobody_into_a_process_with_a_capability` in `tests/pager/test_misused_pager.py`; it fails on
b583d3d. The hazard `drop_privileges_while_paging` still holds, unchanged.

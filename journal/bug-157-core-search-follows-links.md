# Bug 157: the search for a core followed a container's links out of its root

Status: fixed. Found by: an independent tester, by reading.

**How it showed.** With a folder in `kernel.core_pattern` that is an absolute link in the container, the pager looked on the host. It missed the real core, which
kept its zeros and its warning. By reading, it would have written to a core on the host that had the same owner, thread id and registers.

**Cause.** `glob` under `/proc/PID/root` resolves absolute links from the pager's root.

**Fix.** `CoreSearch` opens every path with `openat2`, confined to the process's root and without magic links.

**Cost.** None.

**Test.** `test_a_link_in_the_pattern_leads_where_it_does_for_the_container` in `tests/pager/test_core_dumps.py`; it fails on 233727e.

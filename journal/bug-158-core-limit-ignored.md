# Bug 158: a core grew past `RLIMIT_CORE`

Status: fixed. Found by: an independent tester, by reading.

**How it showed.** A process of 192 MiB with a limit on cores of 128 left a core with all of it.

**Cause.** The kernel counts only what it writes, and skips cold pages. The pager then added those without counting.

**Fix.** The pager adds only as much as the limit leaves. Such a core keeps its warning, and the log says why.

**Cost.** None.

**Test.** `test_what_the_pager_adds_stays_within_the_limit_on_cores` in `tests/pager/test_core_dumps.py`; it fails on 233727e.

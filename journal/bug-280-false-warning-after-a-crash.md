# Bug 280: after a crash, the log said that the process's memory "stays resident"

Status: fixed. Found by: an independent tester.

**Cause.** A crash ends the helper, so the pager tried to attach again. The process is traced while its core is completed, and the refusal was taken for a lasting one.

**Fix.** A failure to attach to a process that has taken a fatal signal is a passing one. It costs nothing.

**Test.** `test_shared_pages_leave_while_a_core_waits_for_its_own` now looks for that line. The tests of core dumps logged it four times in a run without the fix, and never in one with it.

The tester also saw "died while the pager was attaching" after an `exec`. Four runs of a shell that called `exec` as the pager came did not bring that out, and nothing was changed for it.

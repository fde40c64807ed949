# Bug 211: a process that its list of allowed calls had killed never ended

Status: fixed. Found by: an attacker. The fix of [bug 178](bug-178-killed-process-exited-with-0.md) had made it.

**Cause.** The helper's fatal call was `pause`. If the program's filter forbade that, the pager had it made with all filters suspended, the helper's own too, and it slept for good.

**Fix.** That call is always made under the filters, where the helper's verdict outranks any other. And it is now one that cannot wait. It costs nothing.

**Test.** The second case of `test_a_process_that_its_filter_kills_reports_that` hangs without the fix. The attacker's program passes.

# Bug 226: a forged core made the pager spin, and the container's processes unkillable

Status: fixed. Found by: an independent tester.

**How it showed.** The container left a sparse `core.x` that claimed 2^32 - 1 program headers. For each crash one thread of the pager read them all, and the process stayed in its exit stop.

**Cause.** The pager believed the headers of any file that looked like a core.

**Fix.** A file is passed over if it has over two million headers, one that is neither a note nor a segment, or segments that overlap or exceed an address space. The search gives up after 5 s of
processor time. A forged core can still make the pager walk a whole address space once, as a real one can.

**Cost.** A container that forges many cores may not get its real one completed. That keeps its warning, and the log says so.

**Test.** `test_a_forged_core_with_endless_headers_is_passed_over` in `tests/pager/test_core_folders.py`; it fails without the fix. The checks on segments and the 5 s have no test.

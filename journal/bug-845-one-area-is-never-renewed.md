# Bug 845: a single swap area is never renewed

Status: open. Found by: an independent check of the promises.

**How it showed.** With `swap_areas = 1`, on a kernel that cannot be swept, ended containers' pages stayed on donors for as long as another container had pages there.

**Cause.** A renewal moves the live pages to the other areas, and there are none.

**No fix was tried.** Turning the only area off would bring every live page home, past the containers' limits. It needs a spare area, which is on only during a renewal.

**Test.** `test_dead_pages_leave_a_single_area`, among the long tests, is expected to fail.

# Bug 845: a single swap area is never renewed

Status: fixed. Found by: an independent check of the promises.

**How it showed.** With `swap_areas = 1`, on a kernel that cannot be swept, ended containers' pages stayed on donors for as long as another container had pages there.

**Cause.** A renewal moves the live pages to the other areas, and there were none.

**Fix.** On such a kernel the swap is made with two areas of half the size. Turning an only area off would bring every live page home, past the containers' limits.
A spare that is on only during a renewal would cost as much as a second area, and add states from which to recover.

**Cost.** One more thread, device and volume there. A swap that 0.1.0 has made keeps its one area until it is next turned off.

**Test.** `test_dead_pages_leave_a_single_area`, among the long tests. The case that showed it now holds on the development machine.

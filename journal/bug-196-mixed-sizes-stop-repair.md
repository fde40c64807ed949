# Bug 196: with mixed slab sizes, repair stopped though every donor was half free

Status: fixed. Found by: an independent tester.

**Cause.** It came with the fix of [bug 175](bug-175-small-slabs-waste-the-pool.md), which kept half of a donor free of wasteful stripes, whatever they were for and however little they wasted.

**Fix.** A repair or a drain may take that room. For page-outs it shrinks with the waste: to a quarter if one size is twice the other.

**Cost.** Until enough racks have one size, page-outs still go to local disk, or wait, that much sooner.

**Test.** `test_a_repair_takes_the_room_that_mixed_sizes_leave_free`. It failed without the fix.

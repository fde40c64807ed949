# Bug 79: a child forked through `int 0x80` lost all its cold pages

Status: fixed. Found by: an independent tester.

**Cause.** The pager looked for the forking thread by the number of its call, and knew only the 64-bit ones.

**Fix.** It no longer looks: the child's [markers](bug-01-calloc-returns-old-bytes.md) show what it has inherited.

**Cost.** None. **Test.** `fork_through_the_32_bit_interface`, which fails on b583d3d.

# Bug 320: the room for a large read-ahead had a small heap evicted over and over

Status: fixed. Found by: an independent tester, in the fix of [bug 262](bug-262-large-read-ahead-stood-still.md).

**How it showed.** Under a limit of 64M, a program had 24 MiB in a memfd, a heap of 8 MiB, and a thread that reread a file. Some other disk of the host's read 15 MiB ahead. Writes to the heap fell from a million a second to under a hundred.

**Cause.** The room could be two thirds of the limit, whatever could not be paged. So it could not be had, and every page that came in was evicted at once.

**Fix.** It is at most two thirds of what shared memory that cannot be paged, and the kernel's own, leave of the limit. Locked memory is not known in advance, and has that effect on the reserve too: that is bug 321.

**Cost.** Beside such memory, a very large read-ahead gets less room.

**Tests.** `test_the_room_for_it_leaves_a_share_of_what_can_be_paged`. The tester's program made a million writes a second, in one run under qemu.

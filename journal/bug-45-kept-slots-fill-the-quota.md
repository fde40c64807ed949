# Bug 45: a job that fitted its quota hung

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A page that has come back keeps its copy on the donors, so that it need not be sent again. Nothing gave those
copies up, and once they filled the room, every page-out waited for ever.

**Fix.** When the volume has had no room for 100 ms, the scanner drops the kept slots of all processes and shared memory, and
for a minute no more are kept. Two other holders of room let go as well: an eviction releases its pages' old slots before it
waits to write the new ones, and the pages of a process that has ended are released at once, even if an evicting thread
still refers to it.

**Cost.** While room is short, unchanged pages are sent again. Not measured.

**Tests.** `test_pages_that_have_come_back_give_up_their_room_on_donors`, which hung with the old code.

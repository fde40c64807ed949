# Bug 851: an owner's `memory.swap.max = 0` is lifted

Status: open; no fix has been tried. Found by: an independent check of containers.

**How it shows.** An owner writes that while swap is on. A container beneath the ban is paged, and `swap off` sets the file to `max`.

**Cause.** The fence has written the same zero, and cannot tell the two apart.

**A possible fix.** Notice the write by inotify, which works only while an agent runs.

**Test.** `owners_ban_on_swap_stays` in `tests/swap/open_bugs.sh`, an expected failure.

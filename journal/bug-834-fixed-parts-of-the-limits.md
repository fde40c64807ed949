# Bug 834: A job that fitted its host's limits hung, since each area had a fixed part

Status: fixed. Found by: an independent review of the swap engine.

**How it showed.** After a renewal one area waited for room at 18.75 MiB, while the host stored 42 of its 75.

**Cause.** The kernel chooses the area for each page, and cannot take a write back.

**Fix.** All areas draw on one `Budget` for donors and one for the disk. An area claims a stripe's slabs before it leases them, so four at once cannot pass the limit. One stripe is kept for each
area, or the first to be busy could leave another with none. After a takeover no area serves until all have said what they hold.

**Cost.** A takeover serves its first page when the slowest area has been revived.

**Test.** `one_area_may_take_what_the_others_leave` in `tests/swap/changed_settings.sh`.

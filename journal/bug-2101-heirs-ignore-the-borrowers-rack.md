# Bug 2101: repairs and drains move copies out of the borrower's rack

Status: open, and no fix has been tried. Found by: an independent check of volumes and donors.

**How it shows.** After a neighbour was drained, 256 of 384 MiB had both copies in other racks, though a second neighbour was empty. With the rack then cut off, their reads waited, against F25.

**Cause.** Heirs take turns, four slabs each, wherever they are, and nothing moves a copy back.

**To try.** Prefer a neighbour for a stripe that has none. In a repair that would leave one host to fetch everything, so it may be better to move the copy back afterwards.

**Test.** `device/test_repair_at_the_limits`, which is expected to fail.

# Bug 2047: when one donor alone has room, every host crawls behind its disk

Status: open, and no fix has been tried. Found by: a trial on eight separate machines.

**How it shows.** Hosts fell from 8 MiB/s of page-outs to between 1 and 4, with their own disks 85% idle.

**Cause.** One donor beside local disk is a better tier than that disk alone, however slow the donor is.

**To try.** Send page-outs to local disk alone while the only donor is slow, and add the second copy later. That trades a copy for speed.

**Test.** `device/test_repair_at_the_limits`, which is expected to fail.

# Bug 2105: with two copies, a repair crosses the links flat out

Status: open, and no fix has been tried. Found by: an independent check of volumes and donors.

**How it shows.** With a `repair_rate` of 16 MiB/s, 304 MiB crossed in one second, against B11.

**Cause.** Each volume orders sixteen slabs at once, and only its checks of them are paced.

**To try.** Order a fetch only as the checks come near its turn.

**Test.** `device/test_repair_at_the_limits`, which is expected to fail.

# Bug 2129: once io_uring was disabled, the next upgrade stopped all paging

Status: partly fixed. Found by: an independent check of the ways in.

**How it showed.** `kernel.io_uring_disabled = 2` was set while swap was on over ublk. At an upgrade the healthy server left, and no successor could serve. `doctor` had found no fault. No page was lost.

**Cause.** A standby makes its rings only as it takes over.

**Fix.** The server stays, and an upgrade is refused, unless a ring can be made. `doctor` fails then too.

**Cost.** After a crash, requests still wait until io_uring is allowed again. Rings made in advance would last for one takeover only, since the next standby could make none. That was not built.

**Test.** `the_server_stays_while_no_other_could_serve` in `tests/swap/ways_in.sh`. `a_standby_takes_over_without_io_uring` there shows what is left, and is expected to fail.

# Bug 836: `runc update` to a lower limit gets the container killed

Status: open; no fix has been tried. Found by: an independent check of containers.

**How it shows.** A container of 100 MiB has its limit lowered from 64 to 48, and the kernel kills it, though its new total is 384.

**Cause.** The runtime first writes a `memory.swap.max` under what is in swap, so the kernel cannot reclaim down to the new `memory.max`. The adviser comes too late.

**A possible fix.** Hold such writers by fanotify, as the pager does during a loan.

**Test.** `limit_can_be_lowered_by_a_runtime` in `tests/swap/open_bugs.sh`, an expected failure.

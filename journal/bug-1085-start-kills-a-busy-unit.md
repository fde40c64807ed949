# Bug 1085: A stop and a start kill a busy unit that has a `MemorySwapMax=`

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** A unit with 64M as both `MemoryMax=` and `MemorySwapMax=`, as Docker's have, works through 200 MiB. Soon after `systemctl stop spillway`
and `systemctl start spillway`, the kernel kills it. That happened in 2 of 12 rounds.

**Cause.** The fix of [bug 964](bug-964-raised-limit-outlasts-the-job.md) gives the unit its limit back by `systemctl set-property`, once it is paging again.
So Spillway itself sets off [bug 1001](bug-1001-set-property-kills.md): systemd writes `memory.swap.max` too.

**Fix.** That of bug 1001.

**Test.** `tests/package/test_start_beside_busy_unit.py`.

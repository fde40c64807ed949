# Bug 2033: the upgrade from 2642cefe left a paged service with no end to its swap

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A service with `MemoryMax=32M` and `MemorySwapMax=64M` had `memory.swap.max` at `max` after the upgrade, and grew to 130 MiB unharmed.

**Cause.** The earlier agent gave each paged unit a drop-in with `MemorySwapMax=infinity`, and held the total itself. The migration kept the drop-in, and nobody held the total.

**Fix.** The migration writes an allowance into the drop-in and the cgroup: the owner's, if that covers the old total, and otherwise twice the overrun. The drop-in goes when the unit ends.

**Cost.** None. A unit that 91c9fce4 has already taken over has lost its old total, and keeps its endless swap until it is restarted.

**Test.** `tests/swap/test_upgrade.py`.

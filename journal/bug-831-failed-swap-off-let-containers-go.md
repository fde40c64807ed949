# Bug 831: A `swap off` that failed had already let go of every container

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** The command said that the swap stays on, but each container had `memory.swap.max` at 0, and was killed when it next needed room.

**Cause.** It removed the records and restored the settings first, and undid nothing.

**Fix.** It checks first. It then only raises the limits, to a value two pages over the total, by which any adviser knows that it is not the owner's. The adviser leaves such a container
alone while `off.pid` is locked, and so resumes after a failure and a kill alike. With no agent the command lowers the limits itself. Containers are let go of once every area is off,
and the mark `closed` is written before that, so that `swap recover` finishes what a kill leaves.

**Cost.** systemd hears of a raised limit only at the end. While the command runs, a container may grow to its total.

**What is left.** A `swapoff` that waits for a silent donor cannot be called off, and up to Linux 6.12 it holds up every other `swapoff` and the end of each `swapon`. So no page leaves until that donor
answers, and containers wait. `swapon` runs in a child for that reason.

**Test.** `containers_stay_paged` and `limits_come_back_without_an_agent` in `tests/swap/failed_swap_off.sh`.

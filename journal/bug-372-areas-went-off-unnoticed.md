# Bug 372: Containers waited for a swap that had been turned off behind Spillway's back

Status: partly fixed. Found by: an independent user of the swap engine.

**How it showed.** After `swapoff` of the areas by hand, `run` started its job with no swap, where it waited at its limit, and `doctor` found nothing
wrong. The same followed a `spillway swap off` that was killed halfway, if a container started just then.

**Cause.** The agent believed the mark `on`, and never asked the kernel. And a killed command's `swapoff` children went on, so the areas went off
after the next container had found them on.

**Fix.** The mark lists the devices, which each container's start and `doctor` look up in `/proc/swaps`. The children die with their parent.

**What remains.** A container that was running before `swapoff -a` has no swap until another starts, or the agent does. The agent does not undo an
operator's command by itself.

**Tests.** `swapoff_by_hand` and `swap_off_is_killed` in `tests/swap/handling.sh`.

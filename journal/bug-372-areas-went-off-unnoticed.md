# Bug 372: Containers waited for a swap that had been turned off behind Spillway's back

Status: fixed. Found by: an independent user of the swap engine.

**How it showed.** After `swapoff` of the areas by hand, `run` started its job with no swap, where it waited at its limit, and `doctor` found nothing
wrong. The same followed a `spillway swap off` that was killed halfway, if a container started just then.

**Cause.** The agent believed the mark `on`, and never asked the kernel. And a killed command's `swapoff` children went on, so the areas went off
after the next container had found them on.

**Fix.** The mark lists the devices, which each container's start and `doctor` look up in `/proc/swaps`. The children die with their parent.

That left a running container without swap until another started. So while any is paged, the agent now turns on again the areas that have gone off. It has to anyway: the kernel
can finish a `swapoff` long after its caller was killed. The cost is that `swapoff -a` does not last beside a paged container.

**Tests.** `swapoff_by_hand` and `swap_off_is_killed` in `tests/swap/handling.sh`, and `containers_stay_paged` in `failed_swap_off.sh`.

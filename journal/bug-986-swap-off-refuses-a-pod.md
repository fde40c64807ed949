# Bug 986: `swap off` refuses for a pod's limit that Spillway has set

Status: fixed. Found by: an independent check of the fix of bug 831.

**How it showed.** A pod's container had no total, and 1.1 GiB in swap. The host had room, but `swap off` said to raise the pod's limit.

**Cause.** Such a pod gets only 1 GiB more than its limit. `Homecoming` and `check_pages_fit_their_cgroups` give room to the container alone.

**Fix.** While such a container's pages come home, its pod's limit is lifted with its own. The check counts on that.

**Cost.** Meanwhile the pod's other containers are held only by their own limits. The pod's comes back once it holds less than that.

**Test.** `a_pod_without_a_total_gets_room` in `tests/swap/failed_swap_off.sh`.

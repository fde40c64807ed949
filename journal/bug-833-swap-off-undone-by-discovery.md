# Bug 833: Under `attach_under`, `swap off` was undone and limits grew eightfold

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A second after the command had succeeded, the areas were on again, and a container's total had become its limit.

**Cause.** Discovery took a cgroup without a record for a new one.

**Fix.** The command leaves the attribute `trusted.spillway.released`, with the raised limit. Discovery passes such a cgroup over while swap is off, and for as long as it has that limit.

**Cost.** A container whose limit was raised is not paged again until its owner writes another.

**Test.** `a_found_container_stays_released` in `tests/swap/failed_swap_off.sh`.

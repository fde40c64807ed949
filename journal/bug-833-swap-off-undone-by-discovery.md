# Bug 833: Under `attach_under`, `swap off` was undone and limits grew eightfold

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A second after the command had succeeded, the areas were on again, and a container's total had become its limit.

**Cause.** Discovery took a cgroup without a record for a new one.

**Fix.** The command leaves a released record, with the owner's limit. Discovery passes such a cgroup over, and the adviser takes it on from that record once something else has turned swap on.

**Test.** `a_found_container_stays_released` in `tests/swap/failed_swap_off.sh`.

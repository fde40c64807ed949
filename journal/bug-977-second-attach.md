# Bug 977: `attach` on a hook's container took its total away

Status: fixed. Found by: an independent check of containers.

**How it showed.** After `spillway attach`, the container's total was "none".

**Cause.** The new request's terms replaced the record's, though it named none.

**Fix.** An `attach` keeps the sizes, the share of swap and the pod that it does not name. **Cost:** to take a total away, let go of the container first.

**Test.** `attach_keeps_the_total_of_a_hooks_container` in `tests/swap/owners_limits.sh`.

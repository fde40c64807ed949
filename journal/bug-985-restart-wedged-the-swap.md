# Bug 985: A restart with a changed setting stopped all of the host's page-outs

Status: fixed. Found by: an independent check of the fix of bug 804, which caused it. It was never released.

**How it showed.** An ended job's tmpfs file was on donors that were down. After a restart with another `swap_size`, all areas stayed inside `swapoff`.

**Cause.** A swap with no container counted as unused, and was to be made anew. A `swapoff` that waits for a donor cannot be called off.

**Fix.** It is made anew only if no slot is in use. `swap off` had the same effect, and now does not begin while the server knows that pages are out of reach.

**Test.** `pages_leave_though_others_are_out_of_reach` in `tests/swap/changed_settings.sh`.

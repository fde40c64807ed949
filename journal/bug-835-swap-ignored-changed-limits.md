# Bug 835: Changed `borrow_limit` and `disk_limit` were ignored or misapplied

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** After both were raised and the agent restarted, a job went on waiting. Lowered to 32M, the host leased 128 MiB.

**Cause.** Each area took the lesser of a part of the old limit, from the swap's `settings`, and the whole of the new one.

**Fix.** The limits are no longer in that file. They come from the agent, and count for all areas together: see bug 834.

**Cost.** None.

**Test.** `limits_follow_a_restart` in `tests/swap/changed_settings.sh`.

# Bug 806: With a read deadline, `swap off` destroyed safe pages

Status: fixed. Found by: an independent review of the swap engine.

**How it showed.** With `read_deadline_seconds = 3` and donors paused for 15 s, `swap off` or `swap renew` ended with 0. A program that touched nothing meanwhile later got `SIGBUS`.

**Cause.** In `swapoff` a failed read is final and silent: the kernel poisons the entry and frees the slot. The same goes for shared memory at any time.

**Fix.** An area's volume takes neither `read_deadline_seconds` nor `refusal_grace_seconds` from its agent. They are not refused, since devices on the same host can use them.

**Cost.** A swapped program can no longer choose a kill over a wait. `swap off --force` is the way to give pages up.

**Test.** `late_pages_are_not_lost` in `tests/swap/safe_pages.sh`.

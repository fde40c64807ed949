# Bug 988: large `fallocate`s that ran side by side failed

Status: fixed. Found by: an independent check of the fix of [bug 839](bug-839-small-fallocates.md), which caused it.

**How it showed.** Four calls of 120 MiB at once, under a limit of 128 and a total of 600, all got `ENOMEM`.

**Cause.** The adviser measured one caller, and lent no more than that call's size and the limit.

**Fix.** It adds up all callers, and that bound has gone. **Cost:** calls of over an eighth of the limit are again bounded only by the total and the host.

**Test.** `makes_four_large_fallocates_at_once` in `tests/swap/owners_limits.sh`.

# Bug 1276: after `swap off`, the next container that `attach_under` finds is killed before swap is on

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: open. Found by: an independent check of the operator's tools, as what is left of [bug 369](bug-369-killed-before-swap-is-on.md).

**How it shows.** The operator runs `spillway swap off`, as a change of settings asks. The next container outgrows its limit within a second, and is killed.

**Cause.** Swap is turned on ahead of containers only when the agent starts. After `swap off` it waits for the next container, and one that is discovered does not wait for that.

**Why it is open.** To turn swap on again ahead of containers would undo the operator's `swap off`. No other fix was tried. `systemctl restart spillway` before the next container avoids it.

**Test.** `tests/package/test_first_after_swap_off.py` is expected to fail.

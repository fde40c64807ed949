# Bug 441: an agent whose group was not 0 could not start swap on a loop device

Status: fixed. Found by: [an independent check of the swap engine](swap-engine-checked.md).

**How it showed.** Its host had no swap.

**Cause.** It could not open its own FUSE file, whose mount named another group.

**Fix.** The mount names the agent's own.

**Test.** The unit tests `LoopDeviceOfAnotherGroup`.

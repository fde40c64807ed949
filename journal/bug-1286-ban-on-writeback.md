# Bug 1286: a container with `memory.zswap.writeback = 0` waits for good

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: fixed for the container's own setting. Found by: an independent check of programs and containers.

**How it shows.** On cgroup v2 and Linux 7.3, the host has zswap on, and a container has that setting, as from `MemoryZSwapWriteback=no`. It is taken on without a word.
At its limit it shows "waiting for swap", and no page is ever written. Without the setting it runs. That breaks B7.

**Cause.** Without the tier, the adviser sets `memory.zswap.max` to 0. The container's own setting forbids the device. `check_surroundings` looks only at `memory.swap.max`.

**Fix.** It is now one of the settings that the adviser holds, and gives back, like `memory.swap.max`. The same setting on a cgroup above the container, or inside it, is left alone, and was not tested.

**Test.** `swap/test_ban_on_writeback`.

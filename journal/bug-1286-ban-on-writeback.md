# Bug 1286: a container with `memory.zswap.writeback = 0` waits for good

Status: open. Found by: an independent check of programs and containers.

**How it shows.** On cgroup v2 and Linux 7.3, the host has zswap on, and a container has that setting, as from `MemoryZSwapWriteback=no`. It is taken on without a word.
At its limit it shows "waiting for swap", and no page is ever written. Without the setting it runs. That breaks B7.

**Cause.** Without the tier, the adviser sets `memory.zswap.max` to 0. The container's own setting forbids the device. `check_surroundings` looks only at `memory.swap.max`.

**Test.** `swap/test_ban_on_writeback` is expected to fail.

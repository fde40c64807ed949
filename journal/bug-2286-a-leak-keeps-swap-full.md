# Bug 2286: a container with unlimited swap that leaks keeps the swap full for longer

Status: open. Found by: an independent check of the fix of [bug 2019](bug-2019-unlimited-swap-is-not-watched.md), whose price it is.

**How it shows.** Under a limit of 1,400 MiB and a `swap_size` of 128, a leak was killed 48 s after it had filled the swap, and once not within 250 s. Before that fix it was 10 s. Other jobs waited meanwhile.

**Cause.** It now has a margin, and waits there while the host's swap is full, though it is the one that filled it.

**Why the fix stays.** Without it such a container was killed 4 MiB over its limit, with swap to spare. To lift the margin whenever swap is full would kill those that did not fill it. It needs what [bug 1064](bug-1064-one-container-takes-all-swap.md) needs: a share of swap for each.

**Test.** `StuckWatch.OneThatHasFilledTheHostsSwapItselfIsStuck` skips on this symptom alone.

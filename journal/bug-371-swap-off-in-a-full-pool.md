# Bug 371: In a full pool, `swap off` failed and `cluster down` gave up sound pages

Status: fixed. Found by: an independent user of the swap engine.

**How it showed.** With donors and local disk full, `spillway swap off` said that no page had come back for 10 s, though every donor answered.
`cluster down` and `--force` took that as the reason to give up all pages that were out.

**Cause.** `swapoff` waits for each page that is being written, and those writes were waiting for room.

**Fix.** Once somebody has begun to turn the swap off, an area that lacks room fails its writes. The kernel then keeps those pages in memory, and
logs `Write-error on swap-device`.

**Test.** `swap_off_in_a_full_pool` in `tests/swap/handling.sh`, on each transport. It checks every byte afterwards.

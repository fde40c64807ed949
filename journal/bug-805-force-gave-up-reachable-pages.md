# Bug 805: `swap off --force` gave up pages that lay on a healthy disk

Status: fixed. Found by: an independent check of the swap server.

**How it showed.** One job's donors were gone, and a second job's pages were on local disk. After `cluster down` both died of `SIGBUS`.

**Cause.** After 10 s without progress the command stopped the server, which erased the volumes, and had every request fail.

**Fix.** The server lives on. While the command locks `force.pid`, a volume fails at once just those reads that need a silent or refusing donor. A read deadline
would have failed slow pages too, and would have been paid for each page. All pages go only if there is no server, or nothing moves for another 10 s.

**Cost.** Ten seconds more where the server answers nothing, or is of an earlier release.

**Test.** `force_spares_pages_within_reach` in `tests/swap/safe_pages.sh`.

# Bug 920: `swap off --force` gave up sound pages if server and standby died meanwhile

Status: fixed. Found by: an independent check of the swap server, by reading.

**How it showed.** With both killed during the command, a job whose donors were all alive got `SIGBUS`.

**Cause.** The command holds the folder's lock, for which the agent's `swap recover` waited. It also gave up all pages if a renewal took over 10 s to end, whether or not pages were coming.

**Fix.** The command starts a server itself whenever there is none. A slow renewal is waited for by the same measure of progress as any other `swapoff`; that half was not reproduced.

**Cost.** None.

**Test.** `force_outlasts_server_and_standby` in `tests/swap/safe_pages.sh`.

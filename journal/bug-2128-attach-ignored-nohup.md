# Bug 2128: `attach` let go at a logout, even under `nohup`

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** The terminal closed, `attach` took the allowance away, and the container was killed at its limit later.

**Cause.** It blocks the signals that it waits for, and the kernel keeps a blocked signal even if it is ignored.

**Fix.** It leaves `SIGHUP` alone if that was ignored at its start. `SIGINT` still counts though a script's `&` ignores it, here and for `spillway device`: such scripts may rely on `kill -INT`.

**Cost.** None.

**Test.** `attach_may_ignore_a_hangup` in `tests/swap/ways_in.sh`.

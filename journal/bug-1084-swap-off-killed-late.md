# Bug 1084: After a `swap off` that is killed near its end, a reload of systemd kills a unit

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** `spillway swap off` gets `SIGTERM` just after the last page is home. The agent finishes turning swap off, and the unit runs on. The next
`systemctl daemon-reload` lowers its limit to its `MemoryMax=`, and the kernel kills it.

**Cause.** `release_containers` removes the records, waits 0.1 s, and then tells systemd. `swap recover` looks only for records that remain, so it tells systemd nothing.

**Fix.** That of bug 1082: systemd knows before any record is removed.

**Test.** `tests/package/test_killed_swap_off.py`.

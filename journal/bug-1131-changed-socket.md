# Bug 1131: after a restart with another `socket`, a stop leaves swap on

Status: partly fixed. Found by: an independent check of the fix of [bug 966](bug-966-other-socket.md).

**How it shows.** `socket` is changed, and the service is restarted. A later `systemctl stop` succeeds, but swap stays on and no page comes home.

**Cause.** The swap belongs to the socket that the agent had when it was turned on, and outlasts a restart. The new agent overwrites `/run/spillway/environment`, so
`after-stop` asks for `swap off --only-of` the new socket, which is refused.

**Fix.** A stop and a removal try the default socket too. **What is left:** a change from one that is not the default.

**Test.** `tests/package/test_changed_socket.py`.

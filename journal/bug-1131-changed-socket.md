# Bug 1131: after a restart with another `socket`, a stop leaves swap on

Status: fixed. Found by: an independent check of the fix of [bug 966](bug-966-other-socket.md).

**How it shows.** `socket` is changed, and the service is restarted. A later `systemctl stop` succeeds, but swap stays on and no page comes home.

**Cause.** The swap belongs to the socket that the agent had when it was turned on, and outlasts a restart. The new agent overwrites `/run/spillway/environment`, so
`after-stop` asks for `swap off --only-of` the new socket, which is refused.

**Fix.** While there is a swap, a new agent adds its line to that file and keeps the earlier ones. One script, `swap-off`, tries each socket, for a stop and for a removal.
The first fix tried only the default socket besides the new one.

**Cost.** None.

**Test.** `tests/package/test_changed_socket.py`.

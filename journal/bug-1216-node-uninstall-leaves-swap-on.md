# Bug 1216: `spillway-node uninstall` removes the program while swap is on

Status: fixed. Found by: an independent check of the fix of [bug 962](bug-962-stop-without-an-agent.md).

**How it shows.** The donors are paused, so `swap off` fails. The uninstaller says that Spillway has been removed, and deletes the program, the units and the secret.
The areas stay on with pages on donors, and no program is left for `swap off` or for a new standby.

**Cause.** `systemctl disable --now` succeeds though `ExecStopPost=` has failed. The package's `prerm` checks for that, and `agent.uninstall` does not.

**Fix.** It runs `swap-off` after the stop, as `prerm` does. If that fails, it starts the service again and removes nothing.

**Cost.** None.

**Test.** `tests/package/test_node_uninstall.py`.

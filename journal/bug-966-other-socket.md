# Bug 966: With another `socket`, stopping the service neither drains nor turns swap off

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** The packaged settings file offers `socket`. With any other path, `systemctl stop spillway` ends "Deactivated successfully" with no
drain and all areas on. `systemctl reload` fails.

**Cause.** The unit's `drain` and `reload` call the default socket, and the drain's failure is ignored. `after-stop` passes `--only-of
/run/spillway/agent.sock`, which does nothing and exits with 0.

**Fix.** The service's agent writes its socket to `/run/spillway/environment`, which both units and the package's removal script read.
The settings file would not do: when `socket` has just been edited, it names the next agent's.

**Cost.** One more option of `spillway agent`.

**Test.** `tests/package/test_other_socket.py`.

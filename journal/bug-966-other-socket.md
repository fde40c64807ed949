# Bug 966: With another `socket`, stopping the service neither drains nor turns swap off

Status: open. Found by: an independent check of the operator's tools.

**How it shows.** The packaged settings file offers `socket`. With any other path, `systemctl stop spillway` ends "Deactivated successfully" with no
drain and all areas on. `systemctl reload` fails.

**Cause.** The unit's `drain` and `reload` call the default socket, and the drain's failure is ignored. `after-stop` passes `--only-of
/run/spillway/agent.sock`, which does nothing and exits with 0.

**A possible fix,** not tried. Let those commands take the socket from the settings file.

**Test.** `tests/package/test_other_socket.py`, an expected failure.

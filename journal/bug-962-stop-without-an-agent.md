# Bug 962: Stopping or removing the service while its agent is down leaves swap on, in silence

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** A restart fails for a mistake such as `lend = "256MB"`. `systemctl stop spillway` and `dpkg --remove spillway` then succeed, with
four areas on and pages on donors. After the removal no program is left for `swap off` or for a new standby.

**Cause.** systemd runs `ExecStopPost=` only when a started unit goes down, not when one that has failed or waits to restart is stopped. `prerm`
relies on that stop.

**Fix.** A unit of its own, `spillway-swap.service`, stays active and is stopped with the service, whatever state that is in. `prerm` runs `swap off` too, and fails if that does; no test
covers that half. The Kubernetes installer does not install the unit.

**Test.** `tests/package/test_stop_without_agent.py`.

# Bug 1200: a killed agent was not restarted while one of its threads waited for swap

Status: fixed. Found by: an independent check of the core. Release 0.1.0 has it too.

**How it showed.** Under the packaged service, agent, server and standby were killed together while a job paged, as by `systemctl kill --signal KILL spillway`.
About one time in three the unit stayed `active (running)`, and every paged job waited for good. If only the agent was killed or stopped, while donors were silent,
the host had no agent until they answered.

**Cause.** The agent's reclaimers and fetchers wait inside the device's queue, where no signal reaches them. They share no descriptors, so another agent could
start. But systemd learns of a death only when the last thread has ended, and so started none. With no agent, nobody started the server that those threads waited for.

**Fix.** The service's main process is a [watcher](../src/os/watcher.h) that waits for nothing, and exits once the agent's descriptors are closed. If the watcher is killed, so is the agent,
which may then need seconds to free what it lent. The next one waits for that, where it would have used up systemd's five attempts.

A second process that only reported the death would die with the rest in a `systemctl kill`. `WatchdogSec=` makes systemd wait for the same thread. Moving those threads to
a process of their own would need a protocol for every reclaim and read-ahead.

**Cost.** One more process. The unit's `MainPID` is no longer the agent's own; SIGINT, SIGTERM, SIGHUP and SIGKILL reach the agent through it, and SIGSTOP does not.

**Test.** `package/test_killed_service` fails without the fix. `operations/test_watcher` has the watcher alone.

# Bug 1200: a killed agent is not restarted while one of its threads waits for swap

Status: open. Found by: an independent check of the core.

**How it shows.** Under the packaged service, agent, server and standby are killed together while a job pages, as by `systemctl kill --signal KILL spillway`.
About one time in three the unit stays `active (running)`, and every paged job waits for good. If only the agent is killed or stopped, while donors are silent,
the host has no agent until they answer.

**Cause.** The agent's reclaimers and fetchers wait inside the device's queue, where no signal reaches them. They share no descriptors, so another agent could
start. But systemd learns of a death only when the last thread has ended, and so starts none. With no agent, nobody starts the server that those threads wait for.

**Test.** `package/test_killed_service`, which is expected to fail.

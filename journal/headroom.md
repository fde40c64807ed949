# When a donor takes its memory back by itself

A donor has to give way to its host's own jobs without being told, and without oscillating: every
reclaim makes other hosts repair, so a donor that lends and reclaims in turn is worse than one that
never lends. These choices were reasoned and then tested; no alternatives were measured.

**Two thresholds and a wait.** With one threshold, borrowers fill the host up to it and any ripple
crosses it. So the agent lends down to one and a half times the headroom, reclaims below the headroom,
and after a shortage offers nothing more for 30 s. In `governor_test.cc` a hundred small swings reclaim
nothing, and five bursts reclaim once. In `test_agent.py` a real job grows to 300 MiB beside a donor
that has lent 400, in a cgroup of 640. It is not killed, no page is lost, nothing more is reclaimed
while it holds still, and the donor lends again when it ends.

**Polling, five times a second.** Pressure triggers and cgroup thresholds differ between v1 and v2,
and there is none for a host's available memory. An idle agent, polling included, uses 0.07% of a core.
The price is that a job which uses up the headroom in less than 200 ms plus one reclaim meets the
kernel's own reclaim first.

**The pressure total, not its averages.** `avg10` stays high for many seconds after the stalls end, and
would go on reclaiming. The agent takes differences of the total over one second.

**Pressure counts only when little is free.** A container that stalls at its own limit raises the whole
host's pressure, and such containers are exactly what a Spillway host is full of.

Not tested with real stalls: the test of pressure writes the cgroup's files itself.

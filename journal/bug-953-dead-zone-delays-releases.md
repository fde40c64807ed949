# Bug 953: while a zone is down, crashed containers' slabs stay on sound donors for minutes

Status: fixed. Found by: an independent check of the core.

**How it shows.** 800 peers do not answer, and are owed a release message, as all are once a container has ended while the agent was away. Four more volumes crash. Their slabs leave sound donors' disks after two minutes, against B5. The memory is free when the lease runs out.

**Cause.** The `Reaper` makes 128 calls at a time, and each dead donor keeps one for 5 s in turn. A sound donor goes to the back of the same queue after each message, so it hears of one volume every 30 s.

**Fix.** The donors that a volume is known to have used are called first, and one that answers keeps its turn. Those whose last call failed give way to all others.

**What is left.** A donor that comes back still waits for its turn among the dead: 5 s for each 128 of them.

**Tests.** `operations/test_releases_beside_a_dead_zone`.

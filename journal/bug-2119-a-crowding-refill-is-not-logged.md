# Bug 2119: a drain that put two copies into one rack was not logged

Status: fixed. Found by: an independent check of volumes and donors.

**How it showed.** With three copies, a drain left two racks. The status showed every page as crowded, and the log had nothing, against F20.

**Cause.** Only a search for a new stripe logged the tier that it had to settle for. An heir changes a stripe's tier without one.

**Fix.** A refill that leaves its stripe crowded warns, at most once a minute. It costs nothing else.

**Test.** `device/test_crowding_is_logged`.

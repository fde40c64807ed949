# Bug 162: a full donor with only parked slabs stayed unfit on a sound disk

Status: fixed. Found by: an independent tester.

**Cause.** Its probe needed either room within `park_limit` or a slab in memory, since the fix of [bug 104](bug-104-probe-needs-room.md).

**Fix.** With neither, it writes one page beyond that limit.

**Cost.** That page. A donor whose file system is itself full, and which has nothing in memory, stays unfit until there is room.

**Test.** `TrustsADiskThatIsFullOfParkedSlabsAgainOnceItIsMended`. It fails on 233727e. The tester's case held, once.

# Bug 70: changing `slab` by a rolling restart stranded running volumes

Status: partly fixed. Found by: an independent tester.

**Cause.** A volume kept its first slab size, and used no donor with another.

**Fix.** It leases the size that a donor lends, and a stripe has as many rows as fit in all its members.
Donors of its own size come first. A running volume also takes a new `borrow_limit`, `disk_limit`,
`read_deadline_seconds` and `refusal_grace_seconds` from its restarted agent.

**What is left.** Sizes over 64 times apart are still not used, since a hostile donor could otherwise use up
a volume's stripes or its borrow limit; the log says so. A running volume keeps its first
`disk_directory` and `host`.

**Cost.** A volume wastes the part of a larger slab that is beyond its own size, until it ends.

**Tests.** `SlabSize.AVolumeUsesDonorsThatLendAnother`, and `tests/device/test_changed_settings.py`, in which
the case of sizes far apart is expected to fail.

**Runs.** The unit test failed on b583d3d. The tester's case held, once.

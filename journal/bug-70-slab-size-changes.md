# Bug 70: changing `slab` by a rolling restart stranded running volumes

Status: fixed. Found by: an independent tester.

**Cause.** A volume kept its first slab size, and used no donor with another.

**Fix.** It leases the size that a donor lends, and a stripe has as many rows as fit in all its members.
Donors of its own size come first. A running volume also takes a new `borrow_limit`, `disk_limit`,
`read_deadline_seconds` and `refusal_grace_seconds` from its restarted agent.

Sizes over 64 times apart were still refused at first, since a hostile donor could use up a volume's stripes or its borrow limit. Now a volume also takes any size
that its own host's agent has taken, which is the operator's choice, and any larger one if it has no borrow limit. If small slabs take up seven eighths of its
stripes, the rest are kept for local disk.

**Cost.** A volume wastes the part of a larger slab that is beyond its own size, until it ends, and so fills donors' offers sooner. It keeps its first `disk_directory`.

**Tests.** `SlabSize.AVolumeUsesDonorsThatLendAnother`, which failed on b583d3d, and `tests/device/test_changed_settings.py`, whose three cases of sizes far apart
fail on 233727e. No test takes up that many stripes.

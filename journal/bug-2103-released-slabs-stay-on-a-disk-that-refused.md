# Bug 2103: slabs that are released while the disk refuses writes stay on it

Status: fixed. Found by: an independent tester of the core.

**How it showed.** A volume died in the 3 s in which a donor's disk refused writes. Its 128 MiB stayed there, and no figure showed them.

**Cause.** A place that could not be cleared was forgotten.

**Fix.** It is tried again every second, and `disk_unfit` is 1 meanwhile.

**Cost.** None.

**Test.** `test_slabs_that_were_released_meanwhile_are_cleared_afterwards`.

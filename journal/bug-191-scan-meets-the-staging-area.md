# Bug 191: a program that read its own mappings died of SIGSEGV

Status: fixed. Found by: the independent check of the promises.

**Cause.** A lane of the helper's staging area is writable while pages move into it, and had no access otherwise. A program that scans what `/proc/self/maps` lists as
writable, as a conservative collector or a leak checker does, could find it so and read it a moment later.

**Fix.** A lane that has once been used stays readable. Reading it, or `mlockall`, puts only the zero page there, which the next batch notices and clears.

**Cost.** That batch moves nothing, and is tried again. A program that writes to what it finds can still fault, and a lane still goes when its helper does.

**Test.** `test_a_program_that_reads_all_its_mappings_loses_nothing` used a call that fails quietly. It now also reads directly, and dies of `SIGSEGV` on 233727e.

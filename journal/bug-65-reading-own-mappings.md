# Bug 65: reading the mappings in `/proc/self/maps` turned cold pages into zeros

Status: fixed. Found by: an independent tester.

**Cause.** The helper's staging area is among those mappings. A read put a page of zeros there, which an eviction took for
one that it had moved.

**Fix.** That of [bug 2](bug-02-mlockall-zeroed-cold-pages.md): nothing but a move can put a page into a lane that is in use.

**Cost.** Nothing more.

**Tests.** `test_a_program_that_reads_all_its_mappings_loses_nothing`, which read zeros with the old code.

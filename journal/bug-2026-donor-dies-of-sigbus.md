# Bug 2026: a donor dies of `SIGBUS` under strict overcommit, or in a small tmpfs

Status: fixed. Found by: an independent check against the kernel's source.

**How it showed.** `vm.overcommit_memory` became 2 after the agents had started, and both died at their next lease. A tmpfs with too small a `size` did the same.

**Cause.** A slab's pages were reserved only if overcommit had been strict at the start. A page that a tmpfs refuses at its first touch is a signal.

**Fix.** For each slab, new or kept, the agent looks at the setting and at the size of the file system, and reserves its pages if either could refuse one. If that fails, so does the lease.

**Cost.** On such hosts a lease waits for its pages to be allocated. A change of the setting in the milliseconds in which a new slab is first touched can still be fatal.

**Test.** `test_a_donor_whose_memory_folder_is_too_small_lends_less_and_lives`.

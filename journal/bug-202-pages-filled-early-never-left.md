# Bug 202: pages that a locked `mremap` had filled were never evicted, and the container was killed

Status: fixed. Found by: an attacker of the fixes of bugs 96, 101 and 128.

**Cause.** Such a call fills its new pages before it reports anything. The pager noted them as resident when it filled them or registered their mapping, and then forgot them with the cold pages that had been there.

**Fix.** After it has applied an unmapping, it looks for pages in registered memory there.

**Cost.** A scan of that range of the page table for each unmapping. Not timed.

**Test.** The hazard `locked_pages_are_moved_over_others_and_extended` fails without the fix.

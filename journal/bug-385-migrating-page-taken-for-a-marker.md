# Bug 385: on Linux 7.3.11 the pager lost a page that was migrating

Status: fixed. Found by: moving the pager's guest tests from Linux 6.12 to Debian's 7.3.11.

**Cause.** `PAGEMAP_SCAN` shows both a marker and a migrating page as swapped, and the pager told them apart by `PAGE_IS_WRITTEN`. Linux 6.12 and 7.3.0 report
that for any page that is not write-protected. On 7.3.11 a small program saw it on none of 49 million pages of ordinary memory, 9,329 of which were migrating. So a page
that compaction was moving when the pager looked at its staging area seemed not to have arrived. It was discarded with that area, and the program read zeros.

**Fix.** A staging area has no markers, so there every swapped entry counts as a page.

**Not changed.** The audit of markers after an `mremap` scans all addresses, and on that kernel can take a migrating page of unregistered memory for a marker. No failure from that has been seen.

**Test.** `test_pages_survive_the_kernel_compacting_memory`, in a guest with that kernel. It failed at its first run there, after 46 s.

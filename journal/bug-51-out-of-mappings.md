# Bug 51: a growing heap gained mappings, and at `vm.max_map_count` the container hung

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** Memory that is added beside a registered mapping starts as a mapping of its own. Once written to, it can never merge
with its neighbour, so a heap gained a mapping each time that it was registered. And at the limit nothing could be evicted,
since registering a staging lane split the helper's mapping.

**Fix.** Each lane is a mapping of its own from the start. The last page of the `brk` heap is left unregistered, so the kernel extends
that mapping, and the parts merge again when they are registered. Memory that grows by `mmap` is treated so too, once the process has
used nine tenths of its mappings.

**Cost.** A helper takes seven more mappings. That last page stays resident. Past nine tenths, `mremap` of the block that holds it fails with
`EFAULT`, where before the process would soon have had `ENOMEM` for everything; `realloc` then copies. A `brk` heap that shrinks
and grows again still gains one mapping for as long as it stays above that point.

**Tests.** `test_growing_memory_gains_no_mappings` and `test_a_process_with_no_mapping_to_spare_is_paged`. All three cases failed with
the old code. On a host that allows over 70,000 mappings, the two that use them all up show nothing.

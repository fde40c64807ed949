# Bug 327: a container hung after `MADV_KEEPONFORK` on every mapping and a `fork`

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: partly fixed. Found by: an independent tester.

**Cause.** The pager knows an address space by a name that it writes into a page there, which a fork wipes. The advice undid that, so the child passed for its parent, got no helper, and filled the limit
with pages that could not leave.

**Fix.** The filter refuses that advice with `EINVAL` for a range that starts at the name's page or at the pager's page below it. No other range can cover it without a hole.
It cannot see the ranges of `process_madvise`, so it refuses all of those with that advice, as Linux 6.12 does.

**What is left.** A call across a hole fails, but only after it has done its work, and the filter lets it through. So it does any call in a process whose name is not at the usual address, as without address randomisation.
Comparing whole ranges in the filter would close the first. Killing a child that is born with a name would end both visibly. Neither was built, since no program is known to make such calls.

**Cost.** Three more rules in the filter. Not timed.

**Tests.** In `tests/pager/test_advised_name.py`, `test_after_every_mapping_has_been_advised` hangs on 32d0031, and passes. `test_nor_by_process_madvise` failed without its rule. `test_after_all_addresses_have` is expected to fail.

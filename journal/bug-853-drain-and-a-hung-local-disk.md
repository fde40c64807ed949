# Bug 853: a drain did not end while a borrower's disk hung

Status: fixed. Found by: an independent check of the storage core.

**How it showed.** A write to a partly local stripe hung on the disk. Every page moved to other donors, but one slab stayed lent.

**Cause.** The write kept its rows, so the stripe was never empty, and kept the donor's slab.

**Fix.** A stripe with no live page, whose slab on local disk is silent, releases its slabs on donors. That costs nothing.

**Test.** `test_a_write_that_hangs_there_holds_up_no_drain`. It fails on ac820ce.

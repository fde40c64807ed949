# Bug 464: the huge pages that the host got by default could get a sparse program killed

Status: fixed. Found by: [an independent check of the limits](limits-checked.md).

**How it showed.** A program that touches one page in sixteen took 8.7 MiB. With swap on, it was killed past a total of 64.

**Cause.** Turning swap on gave every program huge pages of 64 KiB.

**Fix.** They are off by default.

**Cost.** Paged jobs lose [their gain](larger-folios.md), unless `huge_page_size` is set.

**Test.** `test_a_sparse_job_takes_no_more_memory_by_default` in `swap/test_host_tuning`.

# Bug 42: containers were killed below their total

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** Three jobs that need 101 to 111 MiB were killed under `--memory 64M --total 128M`: four forked workers that
only read, a reader of untouched memory, and a writer of every fourth page.

**Cause.** A page that was resident at a fork is unshared to be evicted, and got a slot in each process. A page that was out at
the fork comes back as a copy for each child. And the pager fills real pages where the kernel would map its page of zeros, and
ahead of first touches. All of these counted.

**Fix.**

- `Twins` remembers recent evictions by address and fingerprint, so a relative's equal page takes the same slot. It is stored once, and
  counts once. A page that comes back keeps a slot that a relative has too.
- When the sum is past the total, the pager reads a sample of some 2,000 resident pages. The share that is zeros, or that equals a
  page at the same address in another process, is left out, with a margin for chance.

Mapping the page of zeros for reads was not needed, and would not have helped the sparse writer.

**Cost.** 256 KiB in a pager that pages. A container whose resident pages really are zeros, or equal by chance, can pass its total
by at most its resident size; what it borrows is still counted in full. `Twins` can forget, and a page is then stored and counted twice.

**Tests.** In `tests/pager/test_total.py`, `test_pages_that_only_paging_has_made_do_not_count`, and the test after it, which
shows that rewritten pages still count for each child.

# Bug 323: with five levels of page tables, cold pages above 47 bits of address became zeros

Status: fixed. Found by: an independent tester.

**How it showed.** A program that gave `mmap` a hint above 47 bits, on a processor with LA57, read zeros in a forked child, and after `attach` had let go. Paging also crawled.

**Cause.** Such mappings were registered and evicted like any other. But wherever the pager meant all addresses, as for a fork, for letting go or for a core, it stopped at 47 bits.

**Fix.** It asks the kernel once, at its start, whether addresses go up to 56 bits.

**Cost.** One system call.

**Tests.** `test_pages_above_47_bits_of_address_are_kept`, under qemu, moves such pages and forks. It takes 25 s, and had not ended after 150 s on 32d0031. The tester's program now reads no wrong page after letting go, in one run. Cores were not tried.

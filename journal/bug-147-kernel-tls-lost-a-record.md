# Bug 147: a read through the kernel's TLS returned, and its buffer had the old bytes

Status: fixed. Found by: a tester's reading of the kernel, and then a test.

**How it showed.** On Linux 6.12 with the `tls` module, a `readv` of one record waited for its last page while memory ran short. It returned the whole count, but the
first three pages did not hold the record. Nothing was logged.

**Cause.** The kernel decrypts straight into the program's pages, and holds them by plain references, as NFS does. Those do not stop a move. The pager did not know of this user of
them, so it evicted the pages unchecked, and the record went into pages that were no longer the program's.

**Fix.** Where the kernel has TLS, every private page gets the reference check. The counts of TLS sockets would be a narrower sign, but they are by
network namespace, and a socket can come from another. Shared pages that may have been written were always checked.

**The other users of plain references,** going by the symbols that the modules of Debian's 6.12 cloud kernel import, and from memory for the rest. Ceph, NFS, ublk and vhost-scsi were known. KVM, Nitro Enclaves and VMCI
take some too, and were not looked into. `MSG_ZEROCOPY`, RDS and a TLS send only read, and the program must leave the bytes alone meanwhile. AF_ALG, AIO and
`process_vm_writev` pin. `sendfile` and `splice` take a file's pages, and shared memory stays while its file is open. `/proc/PID/mem` is waited for after each move.

**Cost.** Eviction is slower on every host that has the module loaded, as some network drivers do, even if nobody uses it. The check had been measured at 1.7 times as long for a job that does nothing but evict, and was not again.
Such a host also counts as one with NFS for [bug 44](bug-44-debugger-deadlock.md).

**Test.** `test_kernel_tls_loses_no_record` in `test_guest_kernel.py`, under qemu. It failed without the fix, and passes.

# Bug 843: A volume could not be revived while its local disk hung

Status: partly fixed. Found by: an independent check of the core.

**How it showed.** A write hung on local disk, the volume went round it, and the device was killed. The next one gave up with "another process is using", though donors had every page.

**Cause.** The hung worker cannot exit, and keeps all the process's descriptors: the state's lock, and the NBD socket.

**Fix.** The next process asks `/proc` who holds them. If all that is left of it are disk workers in uninterruptible sleep with `SIGKILL` pending, it goes ahead, under a second lock that keeps out a third.
It uses local disk only once the old process has gone, since that one's writes may still land.

A robust mutex in the state was rejected. A build that does not know it could be running while it still said that its owner had died.

**Cost.** Such a revival takes 100 ms longer. Pages that are only on the hung disk wait for it.

**What is left.** The old process must be in sight, in the same PID namespace. The swap server's takeover still waits for the disk: [bug 1051](bug-1051-server-beside-a-hung-disk.md).

**Test.** `test_a_write_that_hangs_there_holds_up_no_revival` fails without the fix. `test_nor_one_in_another_pid_namespace` is expected to fail.

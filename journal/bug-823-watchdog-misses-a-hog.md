# Bug 823: the watchdog killed everybody but a hog whose main thread had ended

Status: fixed. Found by: an independent check of the swap server.

**How it showed.** A program took all of the host from its second thread. Three containers of a tenth of its size were killed, one each 3 s.

**Cause.** `/proc/PID/status` shows no memory once the first thread has ended, so the process passed for one of the kernel's. So did one with hundreds of
groups, since only the file's first 4 KiB were read.

**Fix.** Memory, sockets and cgroup are read through a thread that lives, and the file is read to its end. **Cost:** none known.

**Tests.** `a_hog_has_no_main_thread` in `tests/swap/wrong_kills.sh`, and `FileEnd`.

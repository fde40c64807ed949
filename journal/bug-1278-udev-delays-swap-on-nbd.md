# Bug 1278: on NBD, a read by udev keeps swap off for 30 s

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** On a host with udev and no ublk, turning swap on took over 30 s. The kernel logged `Possible stuck request ... (read@0,4096B). Runtime 30 seconds`.

**Cause.** udev reads each new device. That read goes into the first socket, which nobody answers, and is sent again only at its timeout.
That is still the kernel's default, since `io_timeout` is set only once the server runs.

**Fix.** A new device has the size zero, so nothing can be read from it. It gets its size once a server runs and the queue is set up.

**Cost.** None known.

**Test.** `tests/package/test_nbd_under_udev.py`.

# Bug 1278: on NBD, a read by udev keeps swap off for 30 s

Status: open. Found by: an independent check of the operator's tools.

**How it shows.** On a host with udev and no ublk, turning swap on takes over 30 s. The kernel logs `Possible stuck request ... (read@0,4096B). Runtime 30 seconds`.

**Cause.** udev reads each new device. That read goes into the first socket, which nobody answers, and is sent again only at its timeout.
That is still the kernel's default, since `io_timeout` is set only once the server runs.

**Test.** `tests/package/test_nbd_under_udev.py` is expected to fail.

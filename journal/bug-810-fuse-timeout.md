# Bug 810: On a loop device, a FUSE timeout of the host's lost whole areas

Status: fixed. Found by: an independent review of the swap engine.

**How it showed.** On Linux 7.3 with `fs.fuse.default_request_timeout = 15`, a pause of the donors for 35 s ended in `SIGBUS` for every job.

**Cause.** The kernel aborts the connection for good when one request passes that timeout, and a server cannot ask for none.

**Fix.** No loop device is made unless that setting and `max_request_timeout` are 0. The kernel reads them only when a connection begins.

**Cost.** Such a host needs ublk or NBD.

**Test.** `a_fuse_timeout_is_refused` in `tests/swap/safe_pages.sh`.

# Bug 48: the timeouts of connect, recvmmsg and others never expired

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A call that a stop has interrupted starts again with its whole timeout. The pager kept track of that only for a list
of calls, and only if they had failed with `EINTR`.

**Fix.** The list now has `connect`, `recvmmsg`, `sendmmsg`, `sendfile`, `splice`, `preadv2`, `pwritev2`, `io_pgetevents`,
`io_uring_enter` and a terminal's `VTIME`, whichever way the kernel restarts them. The rest of a transfer keeps one deadline
through any number of stops. `connect` is seen through under ptrace, since a second one ends in `EALREADY`.

A timeout can still take up to three times as long. One that only a driver knows of, in an `ioctl`, starts again as it does
after `SIGSTOP`; so does that of `io_uring_enter` in a registered region.

**Cost.** A look at the descriptor of each thread that a stop finds asleep in a read or write; unmeasured.

**Tests.** The hazard `timeouts_of_sockets_and_terminals_expire_despite_stops`, which hangs on b583d3d. It does not try
`io_uring_enter`, `sendmmsg` or `sendfile`. The review's case holds.

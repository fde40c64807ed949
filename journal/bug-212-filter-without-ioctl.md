# Bug 212: under `run`, a program whose seccomp filter forbade `ioctl` was killed at its limit

Status: fixed. Found by: an independent tester.

**Cause.** The helper gets a descriptor in answer to a call that is referred to the pager, and that was an `ioctl`. A call that the program's filter forbids is made with all filters suspended, so it was not referred.

**Fix.** The call is a `read`, which the helper needs anyway.

**Cost.** Where there is a listener, each `read` of the program's now runs through the pager's filter, which the kernel used to skip for it. Such a program's pages are moved under ptrace, which is slow. Neither was measured.

**Test.** The hazard `seccomp_kills_on_ioctl` fails on 233727e, and passes.

# Bug 163: a program whose seccomp filter restricted `madvise` died or hung when the pager attached

Status: fixed. Found by: an independent tester.

**Cause.** To learn whether a process had the pager's own filter, the pager had it make an unusual `madvise`, which that filter answers in a way of its own. A filter of the program's killed for it, or hid the
answer. The helper then set the filter again, and under `run` that call was referred to the pager, which waited for the attach to end.

**Fix.** The pager runs the call through its copy of each filter instead. It is really made only where those cannot be read, which is [bug 38](bug-38-hardened-service-killed.md). The helper's own `seccomp` is no longer referred.

**Cost.** None known.

**Tests.** The hazard `seccomp_allows_only_usual_advice` fails on 233727e, and passes. The tester's three cases held once each. No test aims at the helper's call.

# Bug 1187: the package did not build

Status: fixed. Found by: `make test-kubernetes`. Caused by the fix of [bug 1201](bug-1201-a-stranded-scan-stops-other-jobs.md).

**How it showed.** `make deb` stopped in `src/readahead/queue_room.cc`: "ignoring return value of `pread`". So did all that needs the package: `make image`, `make test-package` and `make test-kubernetes`.

**Cause.** Debian builds with `_FORTIFY_SOURCE`, under which the C library asks for that result to be used. GCC does not take a cast to `void` for a use. `make` and CI build without it.

**Fix.** The result is assigned to `std::ignore`.

**Test.** The stage `build_package` of CI, which runs the same build. It failed before the fix.

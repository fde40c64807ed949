# Bug 145: sanitized programs died as they started in a container at its limit

Status: fixed. Found by: an independent tester.

**How it showed.** 28 of 40 starts with ThreadSanitizer, and 26 of 40 with MemorySanitizer, ended with a complaint about an unexpected mapping.

**Cause.** A new process gets its helper before the sanitizer has reserved its address ranges, and the helper lay in one of those.

**Fix.** The helper lies in the 64 GiB from `0x5670'0000'0000`, which the sanitizers leave to the program. See also [bug 213](bug-213-helper-came-first-and-grew.md).

**Cost.** Its address has 15 random bits instead of 22.

**Tests.** The hazard `the_helper_lies_where_sanitizers_allow`; an earlier form, which looked at every mapping, failed on 233727e. The tester's case had 0 failures in 40 starts with each sanitizer.

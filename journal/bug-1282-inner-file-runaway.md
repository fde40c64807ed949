# Bug 1282: a runaway that writes a tmpfs file gets its neighbours killed too

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: partly fixed. Found by: an independent check of the fixes to the adviser. It is a gap in the fixes of [bug 1100](bug-1100-inner-runaway-killed-the-whole.md) and [bug 1241](bug-1241-wrong-victim-in-an-inner-cgroup.md).

**How it shows.** An inner cgroup may hold 48 MiB, and may not swap. It has a server of 1 MiB, and a `dd bs=8M` that writes a tmpfs file.
Unpaged, the kernel kills `dd` when the file has 39 MiB, and the server lives. Paged, the file reaches 56 to 60 MiB, and the adviser kills `dd` and then the server. That breaks B7.

**Cause.** The adviser looks twice a second, so the file passes the limit by whatever is written meanwhile. It stays when its writer dies. The cgroup is then still past its limits, and the adviser goes on to its other processes.

**Fix.** At the first kill the adviser notes how far memory that no process maps has taken the cgroup past its limits. Until the cgroup fits again, that much is let pass. The others then have the victim's room, as under the kernel.

**Cost.** The file stays larger than the kernel would have let it become. The note ends with the agent, so the next agent kills in a cgroup that is still past its limits.

**Tests.** `swap/test_inner_file_runaway`. Its second case pauses the agent, so that the file always passes the limit.

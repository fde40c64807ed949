# Bug 1311: a writer that is started again and again gets its whole container killed

Status: fixed for a script that pauses. Found by: an independent check of the fixes to the adviser. The fix of bug 1282 made it worse.

**How it shows.** An inner cgroup may hold 48 MiB, and may not swap. A script in it appends to a tmpfs file with `dd`, and tries again a second after each kill.
Unpaged, the file stops at 44 MiB. Paged, it grows to the container's total of 256, and a bystander is killed with the container. That breaks B7.

**Cause.** Each kill raises what is excused, so each new writer starts where the last one ended. Before, the script was killed in its pause. A script that does not pause had the same effect then too.

**Fix.** What is excused is set by the first kill, and never raised. Once the file outgrows that, the cgroup's processes are killed as before.

**Test.** `swap/test_inner_restarted_writer`.

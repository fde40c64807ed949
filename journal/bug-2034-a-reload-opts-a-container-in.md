# Bug 2034: after a reload of systemd, a container that opted out is paged

Status: open, and no fix has been tried. Found by: programs that were written after public bug reports.

**How it shows.** A container in `spillway.slice` whose swap equals its limit should be killed at that limit. After `systemctl daemon-reload` it was paged.

**Cause.** runc writes an allowance of 0 into the cgroup, and does not tell systemd, which puts its own default back. Plain swap does the same.

**To try.** Remember in the cgroup that its allowance was 0, and put that back.

**Test.** `package/test_neighbours`, which is expected to fail.

# Bug 2039: a program that reads `memory.high` sees 15/16 of its limit

Status: open, and no fix has been tried. Found by: programs that were written after public bug reports.

**How it shows.** Under a limit of 512 MiB, Node.js read 480.

**Cause.** The agent's margin is the cgroup's `memory.high`. Only the NRI plugin covers that file.

**To try.** None is known for Docker, Podman and systemd.

**Test.** `swap/test_allowances`, which is expected to fail.

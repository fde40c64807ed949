# Bug 851: an owner's `memory.swap.max = 0` is lifted

Status: [ended with the adviser](bugs-of-the-adviser.md). Before that: fixed while an agent runs. Found by: an independent check of containers.

**How it shows.** An owner writes that while swap is on. A container beneath the ban is paged, and `swap off` sets the file to `max`.

**Cause.** The fence has written the same zero, and cannot tell the two apart.

**Fix.** The agent watches each file that the fence has closed, by fanotify. A zero that anybody else writes there becomes the cgroup's own. `swap off` waits for the agent's last look, for a second at most.

**What is left.** A ban goes unnoticed while no agent runs, and for a quarter of a second after the fence has closed that cgroup again.

**A failed attempt,** by hand. To tell a write by the file's time. That changes for a shell's `>`, which truncates, but not for a plain write.

**Test.** `tests/swap/test_owners_ban.py`; `owners_ban_stays_without_an_agent` in `tests/swap/open_bugs.sh` is an expected failure.

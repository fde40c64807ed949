# Bug 132: an agent that restarts with another time offset frees living borrowers' slabs

Status: fixed. Found by: an independent tester, attacking the fix of bug 113.

**How it shows.** The agent shares its borrowers' PID namespace, and runs in a time namespace of its own. It restarts in a new one with another
`boottime` offset, logs that a running borrower "has exited", and has its slabs deleted. Every page that was only on donors is lost.
With the same offset nothing is lost.

**Cause.** A namespace is known by its number, which the kernel gives to the next one. The start time in `/proc/PID/stat` includes the
reader's offset, so `ProcessIdentity::has_exited` takes the process for another. That counts as a known death, though the life lock is held.

**Fix.** The offsets are part of what a record's start time is relative to. Under others the process is out of sight, and its life lock decides.

**Cost.** None known.

**Test.** `test_an_agent_in_a_new_time_namespace_frees_nothing` in `tests/operations/test_open_guesses.py`; it failed without the fix.

# Bug 60: a total that was lowered to exactly the resident size was ignored

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** The pager knew of a write to the limit only by a value other than its own.

**Fix.** For a container with a resident size of its own, fanotify tells it of every write by another process. Unlike inotify, that does
not report an opening with `O_TRUNC`, so a write that fails is not taken for one.

**Cost.** One of the host's 128 fanotify groups for each such container. Beyond those, the old behaviour remains until
`fs.fanotify.max_user_groups` is raised.

**Tests.** `test_a_total_that_is_lowered_to_the_resident_size_holds` in `tests/pager/test_written_limit.py` fails on b583d3d.
`test_no_other_write_is_taken_for_that` guards against killing for a write that changed nothing.

**Runs.** The case that showed it held in 10 runs of 10, on three crowded cores.

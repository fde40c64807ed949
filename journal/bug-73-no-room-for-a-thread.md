# Bug 73: a borrower aborted, and lost every page, when it could not start a thread

Status: fixed. Found by: an independent tester.

**How it showed.** A device at its `pids.max` first needed its disk, and died of `std::system_error`.

**Cause.** Workers started with their first task, and nothing caught a failure to start a thread.

**Fix.** Workers start with their owner, before anything is served. The threads that a pager starts as it goes wait until there is
room, and the log says so.

**Cost.** A few idle threads in each process. A job that holds every task of a `pids.max` that it shares with its pager waits until
one is free.

**Test.** `test_a_device_needs_no_new_thread_to_turn_to_its_disk` in `tests/device/test_settings.py`; it fails on b583d3d.

# Bug 961: After the service is stopped and started, jobs that had not spilled yet are OOM-killed

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** Under the swap engine, a job of `run` or of the hook still fits its limit during `systemctl stop spillway; systemctl start
spillway`. Agent and swap are back, but it is not listed, and the kernel kills it when it passes its limit. Under the pager it runs on.

**Cause.** `release_all` raises the limit only of a container that has swap or an explicit total, and removes every record. Only `attach_under` finds
a container a second time.

**Fix.** Every container gets its total when swap goes off, and a released record with its owner's sizes. The adviser takes it on again as soon as swap is back, and the agent of a real host
turns swap on for it when it starts. A cgroup whose container ends first gets its own limit back. The cost is that no container is held to its resident size meanwhile.

**Test.** `tests/package/test_stop_and_start.py`.

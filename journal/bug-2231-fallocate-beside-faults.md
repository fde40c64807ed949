# Bug 2231: a large `fallocate` failed if the job took faults meanwhile

Status: fixed, and never released. Found by: two independent checks of the first fix of [bug 2030](bug-2030-populated-windows-lift-the-limit.md). The other one numbered it 2260.

**Cause.** That fix counted only the shared memory that the cgroup's faults did not account for. Other processes that used `malloc` hid the call, so the resident size did not yield, and it failed with `ENOMEM`.

**Fix.** Faults are counted for each thread, and one busy thread without any is enough.

**Test.** `test_large_fallocates_succeed_while_the_job_takes_faults`. It is left to `make test-long`, since the agent races with every such call.
